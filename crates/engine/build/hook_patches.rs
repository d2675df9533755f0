//! Makes SQLite report to the engine what its own hooks leave out.

/// Has the format of [`super::patches::PATCHES`].
pub const PATCHES: &[(&str, &str)] = &[
    // The authorizer cannot tell a trigger's `new.x` from a column that one of its queries reads. So it
    // gets `SQLITE_SELECT` with the name of each table of such a query.
    (
        "pFrom->pSTab = pTab = sqlite3LocateTableItem(pParse, 0, pFrom);",
        "$0 if( pTab && !IsView(pTab) && pParse->pToplevel && pParse->zAuthContext ) \
         sqlite3AuthCheck(pParse, SQLITE_SELECT, pTab->zName, 0, 0);",
    ),
];
