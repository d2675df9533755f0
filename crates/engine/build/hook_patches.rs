//! Makes SQLite report to the engine what its own hooks leave out.

/// Has the format of [`super::patches::PATCHES`].
pub const PATCHES: &[(&str, &str)] = &[
    // A trigger's `new.x` reads no table, so the authorizer gets an empty name for it.
    (
        "SQLITE_IGNORE==sqlite3AuthReadCol(pParse, pTab->zName,",
        "SQLITE_IGNORE==sqlite3AuthReadCol(pParse, \
         pExpr->op==TK_TRIGGER && pParse->zAuthContext ? \"\" : pTab->zName,",
    ),
    // It cannot tell a trigger's query from a common table. So it gets `SQLITE_SELECT` with the name of
    // each table of such a query, unless that has only the trigger's own row: `WHERE id = new.id`.
    (
        "static int selectExpander(Walker *pWalker, Select *p){",
        "static int isIdentifier(Expr *part, const char *name){ \
           return part->op==TK_ID && sqlite3StrICmp(part->u.zToken, name)==0; \
         } \
         static int selectsOwnRow(Select *query, Table *table){ \
           Expr *where = query->pWhere; \
           if( table->iPKey<0 || query->pSrc->nSrc!=1 || !where || where->op!=TK_EQ ) return 0; \
           const char *key = table->aCol[table->iPKey].zCnName, *alias = query->pSrc->a[0].zAlias; \
           Expr *left = where->pLeft, *right = where->pRight; \
           if( left->op==TK_DOT && isIdentifier(left->pLeft, alias ? alias : table->zName) ) left = left->pRight; \
           return isIdentifier(left, key) && right->op==TK_DOT && isIdentifier(right->pRight, key) \
             && (isIdentifier(right->pLeft, \"new\") || isIdentifier(right->pLeft, \"old\")); \
         } $0",
    ),
    (
        "pFrom->pSTab = pTab = sqlite3LocateTableItem(pParse, 0, pFrom);",
        "$0 if( pTab && !IsView(pTab) && pParse->pToplevel && pParse->zAuthContext \
           && !(pTab==pParse->pTriggerTab && selectsOwnRow(p, pTab)) ) \
         sqlite3AuthCheck(pParse, SQLITE_SELECT, pTab->zName, 0, 0);",
    ),
    // `sqlite/id_hook.rs` can raise each id of an `AUTOINCREMENT` table. The register before the table's
    // counter has its name.
    (
        "        v = pMem->u.i + 1;\n      }",
        "$0 if( pC->iDb==0 ){ \
           i64 tenure_generate_id(const char*, i64); \
           i64 id = tenure_generate_id(pMem[-1].z, v); \
           if( id<v ){ rc = SQLITE_FULL; goto abort_due_to_error; } \
           v = id; \
         }else{ \
           void tenure_record_temp_id(const char*, i64); \
           tenure_record_temp_id(pMem[-1].z, v); \
         }",
    ),
    // A client's own id counts only once its row has passed the constraints. P5 marks the instruction
    // before them, which counts the ids that the engine has reserved.
    (
        "autoIncStep(pParse, regAutoinc, regRowid);\n\n#ifndef SQLITE_OMIT_GENERATED_COLUMNS",
        "if( regAutoinc>0 && iDb==0 ){ autoIncStep(pParse, regAutoinc, regRowid); sqlite3VdbeChangeP5(v, 1); }\n\
         #ifndef SQLITE_OMIT_GENERATED_COLUMNS",
    ),
    (
        "bUseSeek = (isReplace==0 || !sqlite3VdbeHasSubProgram(v));",
        "autoIncStep(pParse, regAutoinc, regRowid); $0",
    ),
    (
        "if( pIn1->u.i<pIn2->u.i){",
        "int tenure_record_reserved_id(const char*, i64, i64); \
         if( (!pOp->p5 || tenure_record_reserved_id(pIn1[-1].z, pIn2->u.i, pIn1->u.i)) && pIn1->u.i<pIn2->u.i ){",
    ),
];
