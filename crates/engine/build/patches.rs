//! Corrections to SQLite 3.55.0. Unlike a workaround in the translator, they also apply to the text of
//! stored views, checks and triggers. None changes the file format. `tests/postgres/cases/planner.sql`
//! has the statements that need them.

/// Pairs of a text that `sqlite3.c` has once and its replacement, in which `$0` is that text.
pub const PATCHES: &[(&str, &str)] = &[
    // `COLLATE` must not hide that its operand has a subquery or a call. The planner would update rows
    // while a subquery still reads them, drop an aggregate, or evaluate a call outside its `CASE`.
    (
        "pNew->flags |= EP_Collate|EP_Skip;",
        "$0 pNew->flags |= pExpr->flags & (EP_Subquery|EP_HasFunc);",
    ),
    // No term with a subquery may be copied into the branches of an `OR`. The flag misses a subquery
    // that came from a flattened view, so search the term.
    (
        "continue;  /* tag-20220303a */",
        "$0 { Walker finder = {0}; finder.xExprCallback = sqlite3ExprWalkNoop; \
         finder.xSelectCallback = sqlite3SelectWalkFail; \
         if( sqlite3WalkExpr(&finder, pExpr)==WRC_Abort ) continue; }",
    ),
    // A seek-scan omits the second pass that `NULLS LAST` needs.
    ("nInMul<2 && OptimizationEnabled(db, SQLITE_SeekScan)", "0"),
    // To estimate a row count, the planner would call a function with arguments that it has converted to
    // the index's affinity, and fail the statement with that call's error.
    (
        "|| (pFunc->funcFlags & (SQLITE_FUNC_NEEDCOLL|SQLITE_FUNC_RUNONLY))!=0",
        "|| 1",
    ),
    // A `RIGHT JOIN` leaves the cursor of a coroutine on the null row, where its next scan would find it.
    (
        "pLevel->p2 =  sqlite3VdbeAddOp2(v, OP_Yield, regYield, addrBrk);",
        "sqlite3VdbeAddOp1(v, OP_Close, iCur); $0",
    ),
    // PostgreSQL applies the offset of a `RANGE` frame to the current row's value. SQLite may apply it to
    // the other row's, which rounds differently.
    (
        "addrGe = sqlite3VdbeAddOp3(v, OP_Ge, regString, 0, regArith);",
        "int subtracts = (bDesc ? csr2 : csr1)!=p->current.csr; \
         if( subtracts ) regArith = bDesc ? reg1 : reg2; $0",
    ),
    (
        "OP_Add, regVal, regArith, regArith",
        "subtracts ? OP_Subtract : $0",
    ),
    // A `VALUES` list that mixes constant and other rows is compiled recursively, and was exempt from the
    // limit on the terms of a compound query.
    (
        "(p->selFlags & (SF_MultiValue|SF_Values))==0",
        "(p->selFlags & SF_MultiValue)==0",
    ),
];
