/* Keeps a statement from writing a row that one of its triggers or functions has already changed.
**
** A tracker lives in a register for one run of an UPDATE, a DELETE or an upsert, and gets the changes of the target
** table from the preupdate hook. So it also covers temp tables and page writes. */

/* These are in `src/sqlite/changed_rows_hook.rs`. */
void *tenure_create_changed_rows(int eOperation);
void tenure_free_changed_rows(void *pRows);
int tenure_record_changed_key(void *pRows, i64 iChange, _Bool isNew, sqlite3_value **apKey, int nKey);
void tenure_record_table_clear(void *pRows, i64 iChange);
void tenure_undo_changed_keys(void *pRows, i64 nKeptChange);
int tenure_check_target_row(void *pRows, sqlite3_value **apKey, int nKey, _Bool *pIsVisible);
int tenure_recheck_target_row(void *pRows);
int tenure_check_unbuffered_scan(void *pRows);

#define TRACKER_POINTER_TYPE "tenure_row_tracker"

typedef struct RowTracker {
  Vdbe *pOwner;
  VdbeFrame *pFrame;  /* The sub-program of the statement, if it is a foreign key's action or in a trigger */
  Table *pTab;
  int isUpsert;
  int isForCalls;     /* It gets only the changes of the routines that pFrame calls itself */
  void *pRows;
  struct RowTracker *pNext;
} RowTracker;

static void freeTracker(void *pArg){
  RowTracker *p = pArg, **pp = &p->pOwner->db->pRowTracker;
  while( *pp!=p ) pp = &(*pp)->pNext;
  *pp = p->pNext;
  tenure_free_changed_rows(p->pRows);
  sqlite3_free(p);
}

/* The arguments are the index of the database, the name of the table, SQLITE_INSERT, _UPDATE or _DELETE, and isForCalls. */
static void startTracker(sqlite3_context *pContext, int nArg, sqlite3_value **apArg){
  Vdbe *v = pContext->pVdbe;
  Schema *pSchema = v->db->aDb[sqlite3_value_int(apArg[0])].pSchema;
  Table *pTab = sqlite3HashFind(&pSchema->tblHash, (const char*)sqlite3_value_text(apArg[1]));
  int eOperation = sqlite3_value_int(apArg[2]);
  RowTracker *p = sqlite3Malloc(sizeof(*p));
  if( !p ){
    sqlite3_result_error_nomem(pContext);
    return;
  }
  *p = (RowTracker){
    v, v->pFrame, pTab, eOperation==SQLITE_INSERT, sqlite3_value_int(apArg[3]), tenure_create_changed_rows(eOperation),
    v->db->pRowTracker
  };
  v->db->pRowTracker = p;
  sqlite3_result_pointer(pContext, p, TRACKER_POINTER_TYPE, freeTracker);
}

static void *getChangedRows(sqlite3_value *pTracker){
  return ((RowTracker*)sqlite3_value_pointer(pTracker, TRACKER_POINTER_TYPE))->pRows;
}

/* The arguments are the tracker and the row's key. Returns false if the statement must skip the row. */
static void checkTarget(sqlite3_context *pContext, int nArg, sqlite3_value **apArg){
  _Bool isVisible = 0;
  int rc = tenure_check_target_row(getChangedRows(apArg[0]), apArg+1, nArg-1, &isVisible);
  sqlite3_result_int(pContext, isVisible);
  if( rc ) sqlite3_result_error_code(pContext, rc);
}

static void recheckTarget(sqlite3_context *pContext, int nArg, sqlite3_value **apArg){
  int rc = tenure_recheck_target_row(getChangedRows(apArg[0]));
  if( rc ) sqlite3_result_error_code(pContext, rc);
}

/* Follows the BEFORE STATEMENT triggers, whose writes only a snapshot can hide from the scan. */
static void checkScan(sqlite3_context *pContext, int nArg, sqlite3_value **apArg){
  RowTracker *p = sqlite3_value_pointer(apArg[0], TRACKER_POINTER_TYPE);
  int hasSnapshot = p->pOwner->iPageSnapshot && !p->pFrame;
  int rc = hasSnapshot ? SQLITE_OK : tenure_check_unbuffered_scan(p->pRows);
  if( rc ) sqlite3_result_error_code(pContext, rc);
}

/* These functions are in no hash table, so SQL text cannot call them. */
#define DEFINE_TRACKER_FUNCTION(xFunction) \
  static const FuncDef xFunction##Function = {.nArg = -1, .funcFlags = SQLITE_UTF8, .xSFunc = xFunction, .zName = #xFunction}
DEFINE_TRACKER_FUNCTION(startTracker);
DEFINE_TRACKER_FUNCTION(checkTarget);
DEFINE_TRACKER_FUNCTION(recheckTarget);
DEFINE_TRACKER_FUNCTION(checkScan);

/* Records the old or the new key of the change in db->pPreUpdate. */
static int recordKey(sqlite3 *db, RowTracker *p, i64 iChange, int isNew){
  Index *pPk = db->pPreUpdate->pPk;
  if( !pPk ){
    Mem rowid = {.u.i = isNew ? db->pPreUpdate->iKey2 : db->pPreUpdate->iKey1, .flags = MEM_Int};
    return tenure_record_changed_key(p->pRows, iChange, isNew, &(Mem*){&rowid}, 1);
  }
  Mem **apKey = sqlite3DbMallocRawNN(db, pPk->nKeyCol*sizeof(Mem*));
  int rc = apKey ? SQLITE_OK : SQLITE_NOMEM;
  for(int i=0; rc==SQLITE_OK && i<pPk->nKeyCol; i++){
    rc = (isNew ? sqlite3_preupdate_new : sqlite3_preupdate_old)(db, pPk->aiColumn[i], &apKey[i]);
  }
  if( rc==SQLITE_OK ) rc = tenure_record_changed_key(p->pRows, iChange, isNew, apKey, pPk->nKeyCol);
  sqlite3DbFree(db, apKey);
  return rc;
}

/* A trigger in SQLite's syntax and the routines that it calls may change any row of its statement. */
static int ignoresChange(RowTracker *p, int isOwn){
  return p->isForCalls && (isOwn || p->pFrame!=p->pOwner->pFrame);
}

/* The hook has no result, so a failure ends all running statements. */
static void tenureTrackRowChange(sqlite3 *db){
  PreUpdate *pChange = db->pPreUpdate;
  for(RowTracker *p=db->pRowTracker; p; p=p->pNext){
    int isOwn = p->pOwner==pChange->v;
    /* A trigger in SQLite's syntax is a sub-program of its statement, and may change any row. */
    if( p->pTab!=pChange->pTab || (isOwn && !(p->isUpsert && p->pFrame==pChange->v->pFrame)) ) continue;
    if( ignoresChange(p, isOwn) ) continue;
    i64 iChange = isOwn ? 0 : ++db->nTrackedChange;
    if( (!isOwn && pChange->op!=SQLITE_INSERT && recordKey(db, p, iChange, 0))
     || (pChange->op!=SQLITE_DELETE && recordKey(db, p, iChange, 1))
    ){
      sqlite3OomFault(db);
    }
  }
}

/* A DELETE without WHERE calls no preupdate hook. */
static void tenureTrackTableClear(sqlite3 *db, Schema *pSchema, Pgno iRoot){
  for(RowTracker *p=db->pRowTracker; p; p=p->pNext){
    if( p->pTab->pSchema!=pSchema || p->pTab->tnum!=iRoot || ignoresChange(p, 0) ) continue;
    tenure_record_table_clear(p->pRows, ++db->nTrackedChange);
  }
}

static void tenureUndoTrackedChanges(sqlite3 *db, i64 nKeptChange){
  for(RowTracker *p=db->pRowTracker; p; p=p->pNext) tenure_undo_changed_keys(p->pRows, nKeptChange);
}

/* ---- Code generation ---- */

static int codeTrackerCall(Parse *pParse, const FuncDef *pFunction, int regArgs, int nArg){
  int regOut = allocateRegisters(pParse, 1);
  sqlite3VdbeAddFunctionCall(pParse, 0, regArgs, regOut, nArg, pFunction, 0);
  return regOut;
}

static int countKeyColumns(Table *pTab){
  return HasRowid(pTab) ? 1 : sqlite3PrimaryKeyIndex(pTab)->nKeyCol;
}

/* Returns whether the whole program has a volatile call, which can then be in any expression of this statement. */
static int mayHaveStoredCall(Parse *pParse){
  return (pParse->prepFlags & (PREPARE_VOLATILE_CALL|PREPARE_STORED_CALL)) && !pParse->nested;
}

static int hasBeforeStatementTrigger(Table *pTab, int op, ExprList *pChanges){
  for(Trigger *p=pTab->pTrigger; p; p=p->pNext){
    if( isStub(p) && getStubTiming(p, op, pChanges, 0)==TRIGGER_BEFORE ) return 1;
  }
  return 0;
}

/* Returns whether a routine can write before the scan ends. The scan then needs read cursors, which have a snapshot. */
static int tenureMustScanFirst(Parse *pParse, Table *pTab, int op, ExprList *pChanges){
  return hasBeforeStatementTrigger(pTab, op, pChanges) || (mayHaveStoredCall(pParse) && !isKeyAction(pParse));
}

static int mayRunRoutine(Parse *pParse, Table *pTab, int op, ExprList *pChanges){
  return hasVolatileCall(pParse)
      || hasBeforeStatementTrigger(pTab, op, pChanges) || tenureHasBeforeFunction(pTab, op, pChanges);
}

/* Starts a tracker and fires the BEFORE STATEMENT triggers. Returns the tracker's register, which those for a key
** follow, or 0 if no routine runs before the statement's last write. */
static int tenureCodeStatementStart(Parse *pParse, Table *pTab, int op, ExprList *pChanges, Upsert *pUpsert){
  int regTracker = 0, isTracked = op!=TK_INSERT && mayRunRoutine(pParse, pTab, op, pChanges);
  /* A foreign key's deletion has no expression with a call. */
  int changesRows = op==TK_UPDATE || (op==TK_DELETE && !isKeyAction(pParse));
  for(Upsert *p=pUpsert; p; p=p->pNextUpsert){
    changesRows |= p->isDoUpdate;
    isTracked |= p->isDoUpdate
        && (mayRunRoutine(pParse, pTab, TK_INSERT, 0) || mayRunRoutine(pParse, pTab, TK_UPDATE, p->pUpsertSet));
  }
  if( (isTracked || (changesRows && mayHaveStoredCall(pParse))) && IsOrdinaryTable(pTab) ){
    int regArgs = allocateRegisters(pParse, 4);
    int eOperation = op==TK_INSERT ? SQLITE_INSERT : op==TK_UPDATE ? SQLITE_UPDATE : SQLITE_DELETE;
    sqlite3VdbeAddOp2(pParse->pVdbe, OP_Integer, sqlite3SchemaToIndex(pParse->db, pTab->pSchema), regArgs);
    sqlite3VdbeLoadString(pParse->pVdbe, regArgs+1, pTab->zName);
    sqlite3VdbeAddOp2(pParse->pVdbe, OP_Integer, eOperation, regArgs+2);
    sqlite3VdbeAddOp2(pParse->pVdbe, OP_Integer, !isTracked, regArgs+3);
    regTracker = codeTrackerCall(pParse, &startTrackerFunction, regArgs, 4);
    allocateRegisters(pParse, countKeyColumns(pTab));
  }
  if( op==TK_INSERT ){
    tenureCodeInsertStatementTriggers(pParse, pTab, pUpsert, TRIGGER_BEFORE);
  }else{
    tenureCodeStatementTriggers(pParse, pTab, op, pChanges, TRIGGER_BEFORE);
    if( regTracker ) codeTrackerCall(pParse, &checkScanFunction, regTracker, 1);
  }
  for(Upsert *p=pUpsert; p; p=p->pNextUpsert) p->regTracker = regTracker;
  return regTracker;
}

/* Precedes all work on a row. Its key is in regRowid, or without that or without rowids at iKeyCursor. */
static void tenureCodeTargetCheck(Parse *pParse, int regTracker, Table *pTab, int regRowid, int iKeyCursor, int lblSkip){
  Vdbe *v = pParse->pVdbe;
  if( !regTracker ) return;
  int nKey = countKeyColumns(pTab);
  if( !HasRowid(pTab) ){
    for(int i=0; i<nKey; i++) sqlite3VdbeAddOp3(v, OP_Column, iKeyCursor, i, regTracker+1+i);
  }else if( regRowid ){
    sqlite3VdbeAddOp2(v, OP_Copy, regRowid, regTracker+1);
  }else{
    sqlite3VdbeAddOp2(v, OP_Rowid, iKeyCursor, regTracker+1);
  }
  int regIsVisible = codeTrackerCall(pParse, &checkTargetFunction, regTracker, 1+nKey);
  if( lblSkip ) sqlite3VdbeAddOp2(v, OP_IfNot, regIsVisible, lblSkip);
}

/* Follows the assignments and the BEFORE triggers of the row that was checked last. */
static void tenureCodeTargetRecheck(Parse *pParse, int regTracker){
  if( regTracker ) codeTrackerCall(pParse, &recheckTargetFunction, regTracker, 1);
}

static void tenureCodeTrackerEnd(Parse *pParse, int regTracker){
  if( regTracker ) sqlite3VdbeAddOp2(pParse->pVdbe, OP_Null, 0, regTracker);
}
