/* What `src/sqlite/routine_hook.rs` needs to run statements from inside another one. */

/* The statement's reads see only the first nWrite writes of the transaction's buffer. A negative value shows all. */
void tenure_set_statement_snapshot(sqlite3_stmt *pStmt, i64 nWrite){
  ((Vdbe*)pStmt)->iSnapshotEnd = nWrite + 1;
}

/* `RawSubtransaction` in Rust. */
typedef struct Subtransaction {
  int nSavepoint;
  int nStatement;
  i64 nTrackedChange;
} Subtransaction;

/* Like SAVEPOINT, which SQLite refuses while a statement writes. The journals of the running statements count as
** savepoints until the subtransaction ends, since a B-tree opens only those at its first write. */
int tenure_begin_subtransaction(sqlite3 *db, Subtransaction *p){
  *p = (Subtransaction){db->nSavepoint, db->nStatement, db->nTrackedChange};
  int rc = sqlite3VtabSavepoint(db, SAVEPOINT_BEGIN, db->nSavepoint + db->nStatement);
  if( rc ) return rc;
  db->nSavepoint += db->nStatement + 1;
  db->nStatement = 0;
  return isBuffered(db->aDb[0].pBt) ? sqlite3BtreeBeginStmt(db->aDb[0].pBt, db->nSavepoint) : SQLITE_OK;
}

/* The running statements look up their tables in the schema, so they need it back after a nested one discards it. */
int tenure_load_schema(sqlite3 *db){
  char *zError = 0;
  int rc = sqlite3Init(db, &zError);
  sqlite3DbFree(db, zError);
  return rc;
}

static int endTreeSavepoints(sqlite3 *db, int op, int iSavepoint){
  int rc = SQLITE_OK;
  for(int i=0; rc==SQLITE_OK && i<db->nDb; i++) rc = sqlite3BtreeSavepoint(db->aDb[i].pBt, op, iSavepoint);
  return rc;
}

/* Has the order and the error handling of the end of a statement's journal: a failed rollback ends SQLite's whole
** transaction. Returns SQLITE_ABORT if an earlier error has done that. */
int tenure_end_subtransaction(sqlite3 *db, const Subtransaction *p, _Bool isUndone, _Bool hasSchemaChange){
  int iSavepoint = p->nSavepoint + p->nStatement;
  if( db->autoCommit ) return SQLITE_ABORT;
  int rc = isUndone ? endTreeSavepoints(db, SAVEPOINT_ROLLBACK, iSavepoint) : SQLITE_OK;
  if( rc==SQLITE_OK ) rc = endTreeSavepoints(db, SAVEPOINT_RELEASE, iSavepoint);
  /* A virtual table can write below, and each write opens as many savepoints as these counts say. */
  db->nSavepoint = p->nSavepoint;
  db->nStatement = p->nStatement;
  if( rc==SQLITE_OK && isUndone ) rc = sqlite3VtabSavepoint(db, SAVEPOINT_ROLLBACK, iSavepoint);
  if( isUndone ) tenureUndoTrackedChanges(db, p->nTrackedChange);
  if( rc ){
    sqlite3RollbackAll(db, SQLITE_ABORT_ROLLBACK);
    sqlite3CloseSavepoints(db);
    db->autoCommit = 1;
    return rc;
  }
  rc = sqlite3VtabSavepoint(db, SAVEPOINT_RELEASE, iSavepoint);
  if( isUndone && hasSchemaChange ){
    sqlite3ResetAllSchemasOfConnection(db);
    db->mDbFlags |= DBFLAG_SchemaChange;
    if( rc==SQLITE_OK ) rc = tenure_load_schema(db);
  }
  return rc;
}

/* PostgreSQL runs the action of a foreign key as a trigger, which counts for `pg_trigger_depth()`. */
int tenure_count_running_actions(sqlite3 *db){
  int nAction = 0, nLeft = db->nVdbeActive;
  for(Vdbe *v=db->pVdbe; v && nLeft>0; v=v->pVNext){
    nLeft -= v->eVdbeState==VDBE_RUN_STATE;
    for(VdbeFrame *p=v->pFrame; p; p=p->pParent) nAction += p->token==&actionToken;
  }
  return nAction;
}

static int findVolatileCall(Walker *pWalker, Expr *pExpr){
  return pExpr->op==TK_FUNCTION && strcmp(pExpr->u.zToken, VOLATILE_CALL_NAME)==0 ? WRC_Abort : WRC_Continue;
}

int tenure_count_running_writes(sqlite3 *db){
  return db->nVdbeWrite;
}

static int findFromClause(Walker *pWalker, Select *p){
  return p->pSrc->nSrc ? WRC_Abort : WRC_Continue;
}

/* Returns whether p is a query of `resolve/late_calls.rs`, which has read all its tables before its first row. */
static int tenureHasLateCalls(Select *p){
  if( !p || p->pPrior || p->pSrc->nSrc!=1 ) return 0;
  Walker finder = {.xExprCallback = sqlite3ExprWalkNoop, .xSelectCallback = findFromClause};
  if( sqlite3WalkExprList(&finder, p->pEList) || sqlite3WalkExpr(&finder, p->pWhere) ) return 0;
  SrcItem *pItem = p->pSrc->a;
  if( pItem->fg.isSubquery ) return tenureHasLateCalls(pItem->u4.pSubq->pSelect);
  if( p->pWith && sqlite3_stricmp(pItem->zName, "tenure_volatile")==0 ) return tenureHasLateCalls(p->pWith->a[0].pSelect);
  if( !p->pWith || sqlite3_strglob("tenure_input_*", pItem->zName) ) return 0;
  Cte *pInput = &p->pWith->a[p->pWith->nCte-1];
  return pInput->eM10d==M10d_Yes || tenureHasLateCalls(pInput->pSelect);
}

static int tenureHasCompiledCall(Parse *pParse, const char *zName){
  for(VdbeOp *pOp=pParse->pVdbe->aOp, *pEnd=pOp+pParse->pVdbe->nOp; pOp<pEnd; pOp++){
    if( pOp->p4type==P4_FUNCCTX && strcmp(pOp->p4.pCtx->pFunc->zName, zName)==0 ) return 1;
  }
  return 0;
}

static int hasCompiledRoutineUse(Parse*);

/* Returns whether pOp uses a virtual table that keeps its rows in ordinary ones. */
static int hasShadowTables(const VdbeOp *pOp){
  const sqlite3_module *pModule = pOp->p4type==P4_VTAB && pOp->p4.pVtab ? pOp->p4.pVtab->pMod->pModule : 0;
  return pModule && pModule->iVersion>=3 && pModule->xShadowName;
}

/* Returns whether an INSERT must store each row of its compiled query before it computes the next, because a volatile
** function sees the earlier rows. Neither those rows nor the writes of pTrigger may reach the query itself. The
** statement's snapshot hides them, except from a virtual table with shadow tables and in a trigger's program.
** The same goes for a query that calls nextval, whose value the row's later calls can read with currval. */
static int tenureMustInterleaveRows(Parse *pParse, Trigger *pTrigger, int hasLateCalls, int readsTarget){
  int hasCall = hasVolatileCall(pParse) || tenureHasCompiledCall(pParse, VOLATILE_CALL_NAME), readsAnyTable = 0;
  int hasSnapshot = sqlite3IsToplevel(pParse);
  for(VdbeOp *pOp=pParse->pVdbe->aOp, *pEnd=pOp+pParse->pVdbe->nOp; pOp<pEnd; pOp++){
    readsAnyTable |= pOp->opcode==OP_OpenRead;
    if( hasShadowTables(pOp) ) hasSnapshot = 0;
  }
  int hasTrigger = pTrigger && (pTrigger->pNext || !pTrigger->bReturning);
  int mayReadOwnWrites = readsTarget || (readsAnyTable && hasTrigger);
  if( hasCall ) return hasLateCalls || hasSnapshot || !mayReadOwnWrites;
  /* Only a statement that runs a routine has a snapshot. */
  int hasFunction = 0;
  for(Trigger *p=pTrigger; p; p=p->pNext) hasFunction |= isStub(p) && getStubTiming(p, TK_INSERT, 0, 1)==TRIGGER_BEFORE;
  return hasSnapshot
      && (tenureHasCompiledCall(pParse, "tenure_nextval") || tenureHasCompiledCall(pParse, "tenure_default_nextval"))
      && (hasFunction || !(mayReadOwnWrites || hasCompiledRoutineUse(pParse)));
}

/* ---- Moving running statements to a newer snapshot ---- */

void tenure_add_tree(void *pTrees, Pgno);

static int listProgramTrees(const VdbeOp *aOp, int nOp, void *pTrees){
  for(const VdbeOp *pOp=aOp; pOp<aOp+nOp; pOp++){
    if( (pOp->opcode==OP_OpenRead || pOp->opcode==OP_OpenWrite || pOp->opcode==OP_ReopenIdx) && pOp->p3==0 ){
      tenure_add_tree(pTrees, (Pgno)pOp->p2);
    }else if( hasShadowTables(pOp) ){
      return 0;
    }
  }
  return 1;
}

/* Adds each tree of the main database that the statement can open. Returns false if a virtual table opens others. */
_Bool tenure_list_statement_trees(sqlite3_stmt *pStmt, void *pTrees){
  Vdbe *v = (Vdbe*)pStmt;
  for(SubProgram *p=v->pProgram; p; p=p->pNext){
    if( !listProgramTrees(p->aOp, p->nOp, pTrees) ) return 0;
  }
  return listProgramTrees(v->aOp, v->nOp, pTrees);
}

/* The same for all running statements. A virtual table that has been written keeps state until the outermost ends. */
_Bool tenure_list_running_trees(sqlite3 *db, void *pTrees){
  int nLeft = db->nVdbeActive;
  for(Vdbe *v=db->pVdbe; v && nLeft>0; v=v->pVNext){
    if( v->eVdbeState!=VDBE_RUN_STATE ) continue;
    if( !tenure_list_statement_trees((sqlite3_stmt*)v, pTrees) ) return 0;
    nLeft--;
  }
  return db->nVTrans==0;
}

/* Returns whether another running statement can open the tree at iRoot, or one that its removal would move. */
static int tenureMayUseTree(Vdbe *pDropping, int iDb, Pgno iRoot){
  sqlite3 *db = pDropping->db;
  if( sqlite3BtreeGetAutoVacuum(db->aDb[iDb].pBt)!=BTREE_AUTOVACUUM_NONE ) return 1;
  for(Vdbe *v=db->pVdbe; v; v=v->pVNext){
    if( v==pDropping || v->eVdbeState!=VDBE_RUN_STATE ) continue;
    if( v->pProgram ) return 1;
    for(const VdbeOp *pOp=v->aOp; pOp<v->aOp+v->nOp; pOp++){
      int isOpen = pOp->opcode==OP_OpenRead || pOp->opcode==OP_OpenWrite || pOp->opcode==OP_ReopenIdx;
      if( (isOpen && pOp->p3==iDb && (Pgno)pOp->p2==iRoot) || hasShadowTables(pOp) ) return 1;
    }
  }
  return 0;
}

static int isPageCurrent(MemPage *pPage, u8 *aBuffer){
  Pager *pPager = pPage->pBt->pPager;
  i64 iOffset = (pPage->pgno-1)*(i64)pPager->pageSize;
  return sqlite3OsRead(pPager->fd, aBuffer, pPager->pageSize, iOffset)==SQLITE_OK
      && memcmp(aBuffer, pPage->aData, pPager->pageSize)==0;
}

/* Follows a change of the main database's file, with the same schema, in a read transaction. Returns false if a read
** fails or a cursor is on a page that has changed. The running statements must then end. */
_Bool tenure_reload_pages(sqlite3 *db){
  BtShared *pBt = db->aDb[0].pBt->pBt;
  Pager *pPager = pBt->pPager;
  changeDataVersion(db);
  if( !pBt->pPage1 ) return pPager->eState==PAGER_OPEN;
  sqlite3PagerShrink(pPager);
  invalidateAllOverflowCache(pBt);
  i64 nByte = 0;
  if( readDbPage(pBt->pPage1->pDbPage) || sqlite3OsFileSize(pPager->fd, &nByte) ) return 0;
  pBt->nPage = pPager->dbSize = (Pgno)(nByte/pPager->pageSize);
  for(BtCursor *pCur=pBt->pCursor; pCur; pCur=pCur->pNext){
    for(int i=0; i<=pCur->iPage; i++){
      if( !isPageCurrent(i<pCur->iPage ? pCur->apPage[i] : pCur->pPage, (u8*)pPager->pTmpSpace) ) return 0;
    }
  }
  return 1;
}
