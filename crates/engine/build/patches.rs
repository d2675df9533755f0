//! Corrections to SQLite 3.55.0. Unlike a workaround in the translator, they also apply to the text of
//! stored views, checks and triggers. None changes the file format. `planner.sql` and `rare_forms.sql`
//! in `tests/postgres/cases` have the statements that need them.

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
    // `table_list` has the order of a hash table, which depends on the connection's history. A replay on
    // another connection must get the same rows.
    (
        "static const char *actionName(u8 action){",
        "static int compareTableNames(const void *pLeft, const void *pRight){ \
         return strcmp((*(Table*const*)pLeft)->zName, (*(Table*const*)pRight)->zName); } $0",
    ),
    (
        "for(k=sqliteHashFirst(pHash); k; k=sqliteHashNext(k) ){\n        \
         Table *pTab = sqliteHashData(k);\n        const char *zType;",
        "int iTab, nTab = 0; \
         Table **apTab = sqlite3ParserAddCleanup(pParse, sqlite3DbFree, \
         sqlite3DbMallocZero(db, (sqliteHashCount(pHash)+1)*sizeof(Table*))); \
         if( apTab==0 || db->mallocFailed ) break; \
         for(k=sqliteHashFirst(pHash); k; k=sqliteHashNext(k)) apTab[nTab++] = sqliteHashData(k); \
         qsort(apTab, nTab, sizeof(Table*), compareTableNames); \
         for(iTab=0; iTab<nTab; iTab++){ Table *pTab = apTab[iTab]; const char *zType;",
    ),
    // `DELETE ... WHERE tenure_postpone_restrict((child, parent, ...), condition)` checks the immediate `RESTRICT` keys
    // between those tables at its end, like `NO ACTION`. The translator's `resolve/restrictions.rs` selects them.
    (
        "Trigger *pTrigCoded;      /*",
        "ExprList *postponedKeys; $0",
    ),
    (
        "bComplex = pTrigger || sqlite3FkRequired(pParse, pTab, 0, 0);",
        "$0 if( !pParse->pToplevel && pWhere && pWhere->op==TK_FUNCTION \
           && strcmp(pWhere->u.zToken, \"tenure_postpone_restrict\")==0 && pWhere->x.pList \
           && pWhere->x.pList->nExpr==2 && pWhere->x.pList->a[0].pExpr->op==TK_VECTOR ){ \
           Expr *call = pWhere; \
           pWhere = call->x.pList->a[1].pExpr; \
           call->x.pList->a[1].pExpr = 0; \
           if( sqlite3ExprDeferredDelete(pParse, call) ) goto delete_from_cleanup; \
           pParse->postponedKeys = call->x.pList->a[0].pExpr->x.pList; \
         }",
    ),
    (
        "static Trigger *fkActionTrigger(",
        "static int isTableName(Expr *part, const char *name){ \
           return part->op==TK_STRING && sqlite3StrICmp(part->u.zToken, name)==0; \
         } \
         static int isPostponedKey(Parse *parse, FKey *key){ \
           ExprList *names = sqlite3ParseToplevel(parse)->postponedKeys; \
           for(int i=1; names && key->aAction[0]==OE_Restrict && !key->isDeferred && i<names->nExpr; i+=2){ \
             if( isTableName(names->a[i-1].pExpr, key->pFrom->zName) && isTableName(names->a[i].pExpr, key->zTo) ) return 1; \
           } \
           return 0; \
         }\n$0",
    ),
    // One child's keys to a parent act from the oldest to the newest, as in PostgreSQL. They are adjacent in
    // SQLite's list, which has the opposite order.
    (
        "static Trigger *fkActionTrigger(",
        "static FKey *findOldestKey(FKey *key){ \
           while( key && key->pNextTo && key->pNextTo->pFrom==key->pFrom ) key = key->pNextTo; \
           return key; \
         } \
         static FKey *findNextAction(FKey *key){ \
           if( key->pPrevTo && key->pPrevTo->pFrom==key->pFrom ) return key->pPrevTo; \
           return findOldestKey(findOldestKey(key)->pNextTo); \
         }\n$0",
    ),
    // Check all other `RESTRICT` keys to a row before the action of another key can change its children. In a
    // deletion, an older action of the same child comes first.
    (
        "static Trigger *fkActionTrigger(",
        "static int isFirstCheck(FKey *key, int isUpdate){ \
           for(FKey *older=key->pNextTo; !isUpdate && older && older->pFrom==key->pFrom; older=older->pNextTo){ \
             if( older->aAction[0]!=OE_None && older->aAction[0]!=OE_Restrict ) return 0; \
           } \
           return key->aAction[isUpdate]==OE_Restrict; \
         }\n$0",
    ),
    (
        "if( aChange==0 || fkParentIsModified(pTab, pFKey, aChange, bChngRowid) ){",
        "if( !isFirstCheck(pFKey, pChanges!=0) || (!pChanges && isPostponedKey(pParse, pFKey)) ) continue; \
         $0 Trigger *check = fkActionTrigger(pParse, pTab, pFKey, pChanges); \
           if( check ) sqlite3CodeRowTriggerDirect(pParse, check, pTab, regOld, OE_Abort, 0); \
         } } \
         for(pFKey = findOldestKey(sqlite3FkReferences(pTab)); pFKey; pFKey=findNextAction(pFKey)){ \
           if( isFirstCheck(pFKey, pChanges!=0) || (!pChanges && isPostponedKey(pParse, pFKey)) ) continue; $0",
    ),
    // `ALTER TABLE` resolves every view and trigger again. A reference into a parenthesized join must then be
    // found, and denote the joined table's own column, so that a rename reaches it.
    (
        "(selFlags & SF_NestedFrom)!=0 && !IN_RENAME_OBJECT",
        "(selFlags & SF_NestedFrom)!=0",
    ),
    (
        "static int lookupName(",
        "static int hasNestedAlias(SrcItem *item, const char *name){ \
           if( item->zAlias && sqlite3StrICmp(item->zAlias, name)==0 ) return 1; \
           SrcList *items = item->fg.isNestedFrom ? item->u4.pSubq->pSelect->pSrc : 0; \
           for(int i=0; items && i<items->nSrc; i++) if( hasNestedAlias(&items->a[i], name) ) return 1; \
           return 0; \
         }\n$0",
    ),
    (
        "if( hit || zTab==0 ) continue;",
        "if( hit && zTab && IN_RENAME_OBJECT && hasNestedAlias(pItem, zTab) ){ \
           sqlite3RenameTokenRemap(pParse, 0, &pExpr->y.pTab); \
         } $0",
    ),
    (
        "\nlookupname_end:",
        "if( IN_RENAME_OBJECT && cnt==1 && eNewExprOp==TK_COLUMN && pMatch && pMatch->fg.isNestedFrom \
           && pExpr->iColumn>=0 ){ \
           Expr *column = pMatch->u4.pSubq->pSelect->pEList->a[pExpr->iColumn].pExpr; \
           if( column->op==TK_COLUMN ){ pExpr->y.pTab = column->y.pTab; pExpr->iColumn = column->iColumn; } \
         }$0",
    ),
    // The height of an expression includes that of its subqueries. Adding both would make the depth of
    // nested subqueries quadratic.
    (
        "u32 nNestedSelect;   /* Number of nested selects using this NC */",
        "$0 int nExprHeight;",
    ),
    (
        "#if SQLITE_MAX_EXPR_DEPTH>0\n  w.pParse->nHeight += pExpr->nHeight;",
        "$0 pNC->nExprHeight = pExpr->nHeight;",
    ),
    (
        "#if SQLITE_MAX_EXPR_DEPTH>0\n    w.pParse->nHeight += pExpr->nHeight;",
        "$0 pNC->nExprHeight = pExpr->nHeight;",
    ),
    (
        "          sqlite3WalkSelect(pWalker, pExpr->x.pSelect);",
        "int nCounted = sqlite3SelectExprHeight(pExpr->x.pSelect); \
         nCounted = MAX(0, MIN(nCounted, pNC->nExprHeight-1)); \
         pParse->nHeight -= nCounted; $0 pParse->nHeight += nCounted;",
    ),
    // An earlier release's index keeps the zone offsets that it was built with, as the translator's
    // `datetime/zone_history.rs` describes. Both names have the same length.
    (
        "u32 nNestedSelect;   /* Number of nested selects using this NC */",
        "$0 int isConflictTarget;",
    ),
    (
        "for(; pUpsert && pUpsert->pUpsertTarget;",
        "sNC.isConflictTarget = 1; $0",
    ),
    (
        "if( pNC->ncFlags & NC_FromDDL ) ExprSetProperty(pExpr, EP_FromDDL);\n\n      pDef",
        "int tenure_has_zone_history(const char*); \
         if( (pNC->isConflictTarget || (pNC->ncFlags & (NC_IdxExpr|NC_PartIdx|NC_GenCol))) \
           && n==3 && strcmp(zId, \"pg_at_time_zone\")==0 \
           && (pList->a[0].pExpr->op!=TK_STRING || tenure_has_zone_history(pList->a[0].pExpr->u.zToken)) ){ \
           strcpy(pExpr->u.zToken, \"pg_at_link_zone\"); \
         } $0",
    ),
    // A write to a view counts each row that no `RAISE(IGNORE)` has skipped, as in PostgreSQL.
    (
        "Trigger *p;          /* Used to iterate through pTrigger list */",
        "$0 if( tr_tm==TRIGGER_AFTER && IsView(pTab) && !pParse->pToplevel ){ \
           sqlite3VdbeAddOp1(pParse->pVdbe, OP_ResetCount, 1); \
         }",
    ),
    (
        "case OP_ResetCount: {",
        "$0 if( pOp->p1 ){ p->nChange++; break; }",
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
    // The next four patches draw a random value as often as PostgreSQL does. They search with this. The
    // translator's mask tells PostgreSQL's `random()` from the one in a legacy view or trigger.
    (
        "static int resolveFromTermToCte(",
        "static int findRandomCall(Walker *finder, Expr *part){ \
           int isMasked = part->op==TK_BITAND && part->pRight->op==TK_INTEGER \
             && !ExprHasProperty(part->pRight, EP_IntValue) \
             && strcmp(part->pRight->u.zToken, \"9007199254740991\")==0; \
           Expr *call = isMasked ? part->pLeft : part; \
           return call->op==TK_FUNCTION && strcmp(call->u.zToken, isMasked ? \"random\" : \"gen_random_uuid\")==0 \
             ? WRC_Abort : WRC_Continue; \
         }\n\
         #define RANDOM_FINDER(visitSelect) \
           (&(Walker){.xExprCallback = findRandomCall, .xSelectCallback = visitSelect})\n$0",
    ),
    // A random condition bounds no index search, and one without a column applies to each joined row.
    (
        "pTerm->iParent = -1;\n  pTerm->eOperator = 0;",
        "$0 if( (op!=TK_FUNCTION || prereqAll==0) && !(pExpr->pLeft && ExprIsVtab(pExpr->pLeft)) \
           && ExprHasProperty(pExpr, EP_HasFunc) && sqlite3WalkExpr(RANDOM_FINDER(0), pExpr) ){ \
           int hasColumn = sqlite3WhereExprUsageNN(pMaskSet, pExpr)!=0; \
           for(int i=0; i<pSrc->nSrc && !hasColumn; i++){ \
             int cursor = pSrc->a[i].iCursor; \
             if( !pSrc->a[i].fg.fromExists ) pTerm->prereqAll |= sqlite3WhereGetMask(pMaskSet, cursor); \
             if( ExprHasProperty(pExpr, EP_OuterON|EP_InnerON) && cursor==pExpr->w.iJoin ) break; \
           } \
           return; \
         }",
    ),
    // An `EXISTS` with a random condition does not become a join.
    (
        "&& !pSub->pSrc->a[0].fg.isSubquery\n       && pSub->pLimit==0",
        "$0 && !sqlite3WalkExpr(RANDOM_FINDER(0), pSubWhere)",
    ),
    // A `LATERAL` subquery is the argument of a function. No later table may repeat a random one.
    (
        "mPrior |= pNew->maskSelf;",
        "$0 if( pItem->fg.isTabFunc \
           && sqlite3WalkExprList(RANDOM_FINDER(sqlite3SelectWalkNoop), pItem->u1.pFuncArg) ){ \
           for(SrcItem *later=pItem+1; later<pEnd; later++) later->fg.jointype |= JT_CROSS; \
         }",
    ),
    // A client's common table, which the translator numbers, is evaluated once if it reads a random view.
    (
        "if( selectExpanderWalk(pWalker, pSel) ){\n        pParse->pWith = pSavedWith;\n        return 2;\n      }",
        "$0 if( pCteUse->nUse==1 && sqlite3_strglob(\"tenure_[0-9]*\", pCte->zName)==0 \
           && sqlite3WalkSelect(RANDOM_FINDER(sqlite3SelectWalkNoop), pSel) ){ \
           pCteUse->eM10d = M10d_Yes; \
         }",
    ),
    // A `VALUES` list that mixes constant and other rows is compiled recursively, and is exempt from the
    // limit on the terms of a compound query. This many fit the stack.
    (
        "(p->selFlags & (SF_MultiValue|SF_Values))==0",
        "($0 || ((p->selFlags & SF_MultiValue)==0 && cnt>10000))",
    ),
];
