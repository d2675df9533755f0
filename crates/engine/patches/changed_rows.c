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
  sqlite3 *db;
  Vdbe *pOwner;       /* 0 for a tracker of the parts of a statement with writes inside WITH */
  VdbeFrame *pFrame;  /* The sub-program of the statement, if it is a foreign key's action or in a trigger */
  Schema *pSchema;
  Pgno iRoot;         /* That of the table, or 0 once the tracker is paused */
  int isUpsert;
  int isForCalls;     /* It gets only the changes of the routines that pFrame calls itself, or that a part calls */
  int nPartDepth;     /* The number of running statements while a part is the innermost */
  void *pRows;
  struct RowTracker *pNext;
} RowTracker;

/* Returns 0 if there is no memory or no such table. */
static RowTracker *addTracker(sqlite3 *db, int iDb, const char *zTable, int eOperation){
  Table *pTab = sqlite3HashFind(&db->aDb[iDb].pSchema->tblHash, zTable);
  RowTracker *p = pTab ? sqlite3Malloc(sizeof(*p)) : 0;
  if( !p ) return 0;
  *p = (RowTracker){
    .db = db, .pSchema = pTab->pSchema, .iRoot = pTab->tnum, .isUpsert = eOperation==SQLITE_INSERT,
    .pRows = tenure_create_changed_rows(eOperation), .pNext = db->pRowTracker
  };
  return db->pRowTracker = p;
}

static void freeTracker(void *pArg){
  RowTracker *p = pArg, **pp = &p->db->pRowTracker;
  while( *pp!=p ) pp = &(*pp)->pNext;
  *pp = p->pNext;
  tenure_free_changed_rows(p->pRows);
  sqlite3_free(p);
}

/* The arguments are the index of the database, the name of the table, SQLITE_INSERT, _UPDATE or _DELETE, and isForCalls. */
static void startTracker(sqlite3_context *pContext, int nArg, sqlite3_value **apArg){
  Vdbe *v = pContext->pVdbe;
  const char *zTable = (const char*)sqlite3_value_text(apArg[1]);
  RowTracker *p = addTracker(v->db, sqlite3_value_int(apArg[0]), zTable, sqlite3_value_int(apArg[2]));
  if( !p ){
    sqlite3_result_error_nomem(pContext);
    return;
  }
  p->pOwner = v;
  p->pFrame = v->pFrame;
  p->isForCalls = sqlite3_value_int(apArg[3]);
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

/* Returns whether p records a change of its table by pWriter. *piChange gets its number, or 0 if no handler can undo it. */
static int acceptChange(RowTracker *p, Vdbe *pWriter, i64 *piChange){
  int isOwn = p->pOwner ? p->pOwner==pWriter : p->db->nVdbeActive==p->nPartDepth, isAccepted;
  /* A trigger in SQLite's syntax is a sub-program of its statement, and may change any row. */
  if( !p->pOwner ){
    isAccepted = isOwn!=p->isForCalls;
  }else if( p->isForCalls ){
    isAccepted = !isOwn && p->pFrame==p->pOwner->pFrame;
  }else{
    isAccepted = !isOwn || (p->isUpsert && p->pFrame==pWriter->pFrame);
  }
  *piChange = isAccepted && !isOwn ? ++p->db->nTrackedChange : 0;
  return isAccepted;
}

/* The hook has no result, so a failure ends all running statements. */
static void tenureTrackRowChange(sqlite3 *db){
  PreUpdate *pChange = db->pPreUpdate;
  i64 iChange;
  for(RowTracker *p=db->pRowTracker; p; p=p->pNext){
    if( p->pSchema!=pChange->pTab->pSchema || p->iRoot!=pChange->pTab->tnum ) continue;
    if( !acceptChange(p, pChange->v, &iChange) ) continue;
    if( ((iChange || !p->pOwner) && pChange->op!=SQLITE_INSERT && recordKey(db, p, iChange, 0))
     || (pChange->op!=SQLITE_DELETE && recordKey(db, p, iChange, 1))
    ){
      sqlite3OomFault(db);
    }
  }
}

/* A DELETE without WHERE calls no preupdate hook. */
static void tenureTrackTableClear(sqlite3 *db, Schema *pSchema, Pgno iRoot){
  i64 iChange;
  for(RowTracker *p=db->pRowTracker; p; p=p->pNext){
    if( p->pSchema==pSchema && p->iRoot==iRoot && acceptChange(p, 0, &iChange) ){
      tenure_record_table_clear(p->pRows, iChange);
    }
  }
}

static void tenureUndoTrackedChanges(sqlite3 *db, i64 nKeptChange){
  for(RowTracker *p=db->pRowTracker; p; p=p->pNext) tenure_undo_changed_keys(p->pRows, nKeptChange);
}

/* ---- The parts of a statement with writes inside WITH ---- */

/* Precedes the first part. The tracker gets the changes of the parts, or with isForCalls those of their routines. */
RowTracker *tenure_start_part_tracker(sqlite3 *db, int iDb, const char *zTable, _Bool isForCalls){
  RowTracker *p = addTracker(db, iDb, zTable, SQLITE_UPDATE);
  if( p ){
    p->isForCalls = isForCalls;
    p->nPartDepth = db->nVdbeActive + 1;
  }
  return p;
}

/* Makes a tracker with isForCalls get the changes of every statement, since no part can then be the innermost. */
void tenure_track_all_changes(RowTracker *p){
  p->nPartDepth = -1;
}

void *tenure_get_tracked_rows(RowTracker *p){
  return p->pRows;
}

void tenure_pause_part_tracker(RowTracker *p){
  p->iRoot = 0;
}

void tenure_end_part_tracker(RowTracker *p){
  freeTracker(p);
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
