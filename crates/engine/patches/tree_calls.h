/*
** The operations on real B-tree cursors and transactions that the engine calls. This file precedes the
** redirections in tree_hook.h. `src/sqlite/trees/ffi.rs` declares its functions.
*/

typedef struct KeyField {
  int eType;             /* SQLITE_INTEGER, SQLITE_TEXT and so on */
  int nData, nZero;
  const void *pData;
  i64 iValue;
  double rValue;
} KeyField;

typedef struct TreeDescription {
  Pgno iTableRoot;
  int nKeyField, nUniqueField;
  const char **azCollation;
  const u8 *aSortOrder;
  const char *zIndex;
} TreeDescription;

/* ---- The schema of the main database ---- */

/* Returns 0 if iRoot is not the root of an index or a WITHOUT ROWID table. */
static Index *findIndexByRoot(sqlite3 *db, Pgno iRoot){
  HashElem *pElem;
  for(pElem=sqliteHashFirst(&db->aDb[0].pSchema->idxHash); pElem; pElem=sqliteHashNext(pElem)){
    Index *pIndex = sqliteHashData(pElem);
    if( pIndex->tnum==iRoot ) return pIndex;
  }
  return 0;
}

/* The result differs between any two schemas that the connection loads. */
u64 tenure_get_schema_version(sqlite3 *db){
  Schema *pSchema = db->aDb[0].pSchema;
  return (u64)(u32)pSchema->iGeneration<<32 | (u32)pSchema->schema_cookie;
}

/* Returns 0 if the schema has no tree at iRoot. The arrays in *pOut last as long as the schema. */
int tenure_describe_tree(sqlite3 *db, Pgno iRoot, TreeDescription *pOut){
  Index *pIndex = findIndexByRoot(db, iRoot);
  HashElem *pElem;
  if( pIndex ){
    int isTable = IsPrimaryKeyIndex(pIndex) && !HasRowid(pIndex->pTable);
    pOut->iTableRoot = pIndex->pTable->tnum;
    pOut->nKeyField = isTable ? pIndex->nKeyCol : pIndex->nColumn;
    pOut->nUniqueField = IsUniqueIndex(pIndex) ? pIndex->nKeyCol : 0;
    pOut->azCollation = pIndex->azColl;
    pOut->aSortOrder = pIndex->aSortOrder;
    pOut->zIndex = pIndex->zName;
    return 1;
  }
  memset(pOut, 0, sizeof(*pOut));
  pOut->iTableRoot = iRoot;
  for(pElem=sqliteHashFirst(&db->aDb[0].pSchema->tblHash); pElem; pElem=sqliteHashNext(pElem)){
    if( ((Table*)sqliteHashData(pElem))->tnum==iRoot ) return 1;
  }
  return 0;
}

/* Returns 0 unless zName is an ordinary table. */
Pgno tenure_find_table_root(sqlite3 *db, const char *zName){
  Table *pTable = sqlite3HashFind(&db->aDb[0].pSchema->tblHash, zName);
  return pTable && IsOrdinaryTable(pTable) ? pTable->tnum : 0;
}

/* Returns 0 unless zName is an ordinary temp table. */
Pgno tenure_find_temp_root(sqlite3 *db, const char *zName){
  Table *pTable = sqlite3HashFind(&db->aDb[1].pSchema->tblHash, zName);
  return pTable && IsOrdinaryTable(pTable) ? pTable->tnum : 0;
}

/* Returns 0 unless an ordinary temp table is at iRoot. */
const char *tenure_find_temp_name(sqlite3 *db, Pgno iRoot){
  for(HashElem *pElem=sqliteHashFirst(&db->aDb[1].pSchema->tblHash); pElem; pElem=sqliteHashNext(pElem)){
    Table *pTable = sqliteHashData(pElem);
    if( IsOrdinaryTable(pTable) && pTable->tnum==iRoot ) return pTable->zName;
  }
  return 0;
}

/* ---- Cursors ---- */

/* Tests the flags in the order of sqlite3VdbeRecordCompare(). */
void tenure_read_key_field(UnpackedRecord *pKey, int iField, KeyField *pOut){
  Mem *pMem = &pKey->aMem[iField];
  memset(pOut, 0, sizeof(*pOut));
  if( pMem->flags & (MEM_Int|MEM_IntReal) ){
    pOut->eType = SQLITE_INTEGER;
    pOut->iValue = pMem->u.i;
  }else if( pMem->flags & MEM_Real ){
    pOut->eType = SQLITE_FLOAT;
    pOut->rValue = pMem->u.r;
  }else if( pMem->flags & (MEM_Str|MEM_Blob) ){
    pOut->eType = pMem->flags & MEM_Str ? SQLITE_TEXT : SQLITE_BLOB;
    pOut->pData = pMem->z;
    pOut->nData = pMem->n;
    pOut->nZero = (pMem->flags & (MEM_Str|MEM_Zero))==MEM_Zero ? pMem->u.nZero : 0;
  }else{
    pOut->eType = SQLITE_NULL;
  }
}

/* This and the next four return SQLITE_DONE if the cursor is at no entry afterwards. */
int tenure_rewind_stored(BtCursor *pCur, int isForward){
  int isEmpty = 0;
  int rc = isForward ? sqlite3BtreeFirst(pCur, &isEmpty) : sqlite3BtreeLast(pCur, &isEmpty);
  return rc==SQLITE_OK && isEmpty ? SQLITE_DONE : rc;
}

int tenure_step_stored(BtCursor *pCur, int isForward){
  return isForward ? sqlite3BtreeNext(pCur, 0) : sqlite3BtreePrevious(pCur, 0);
}

static int finishStoredSeek(BtCursor *pCur, int rc){
  return rc==SQLITE_OK && pCur->eState!=CURSOR_VALID ? SQLITE_DONE : rc;
}

int tenure_seek_stored_rowid(BtCursor *pCur, i64 iRowid, int *pOrder){
  return finishStoredSeek(pCur, sqlite3BtreeTableMoveto(pCur, iRowid, 0, pOrder));
}

/* An entry that starts with the first nField fields of pKey compares as iBias. */
int tenure_seek_stored_fields(BtCursor *pCur, UnpackedRecord *pKey, int nField, int iBias, int *pOrder){
  UnpackedRecord key = *pKey;
  key.nField = (u16)nField;
  key.default_rc = (i8)iBias;
  return finishStoredSeek(pCur, sqlite3BtreeIndexMoveto(pCur, &key, pOrder));
}

int tenure_seek_stored_record(BtCursor *pCur, const void *pRecord, int nRecord, int nField, int *pOrder){
  sqlite3 *db = pCur->pBtree->db;
  UnpackedRecord key = {0};
  int rc;
  key.pKeyInfo = pCur->pKeyInfo;
  key.nField = (u16)nField;
  key.aMem = sqlite3DbMallocRawNN(db, sizeof(Mem)*nField);
  if( key.aMem==0 ) return SQLITE_NOMEM_BKPT;
  sqlite3VdbeRecordUnpack(nRecord, pRecord, &key);
  rc = sqlite3BtreeIndexMoveto(pCur, &key, pOrder);
  sqlite3DbFreeNN(db, key.aMem);
  return finishStoredSeek(pCur, rc);
}

/* Fails if a rollback has invalidated the cursor. */
int tenure_read_stored_entry(BtCursor *pCur, i64 *pRowid, const void **ppLocal, u32 *pnLocal, u32 *pnRecord){
  if( pCur->eState!=CURSOR_VALID ) return SQLITE_ABORT;
  *pnRecord = sqlite3BtreePayloadSize(pCur);
  *ppLocal = sqlite3BtreePayloadFetch(pCur, pnLocal);
  *pRowid = pCur->info.nKey;
  return *pnRecord>sqlite3BtreeMaxRecordSize(pCur) ? SQLITE_CORRUPT_BKPT : SQLITE_OK;
}

int tenure_copy_stored_record(BtCursor *pCur, u32 nRecord, void *pOut){
  return sqlite3BtreePayload(pCur, 0, nRecord, pOut);
}

/* Follows a seek for the entry's key, whose result was iOrder. */
int tenure_insert_stored(BtCursor *pCur, i64 iRowid, const void *pRecord, int nRecord, int iOrder){
  BtreePayload payload = {0};
  if( pCur->pKeyInfo ){
    payload.pKey = pRecord;
    payload.nKey = nRecord;
  }else{
    payload.nKey = iRowid;
    payload.pData = pRecord;
    payload.nData = nRecord;
  }
  /* With the parsed cell and this flag, an overwrite repeats no seek. */
  if( iOrder==0 ) getCellInfo(pCur);
  return sqlite3BtreeInsert(pCur, &payload, iOrder==0 ? BTREE_SAVEPOSITION : 0, iOrder);
}

/* Follows a failed move, which may have left the cursor on an interior page. */
void tenure_clear_stored(BtCursor *pCur){
  sqlite3BtreeClearCursor(pCur);
}

int tenure_delete_stored(BtCursor *pCur){
  return sqlite3BtreeDelete(pCur, 0);
}

/* ---- The transaction of the main database ---- */

/* Makes virtual tables discard what they have cached of their shadow tables. */
static void changeDataVersion(sqlite3 *db){
  db->aDb[0].pBt->iBDataVersion++;
  if( db->aDb[1].pBt ) db->aDb[1].pBt->iBDataVersion++;
}

void tenure_set_tree_hook(sqlite3 *db, void *pHook, int eMode){
  db->aDb[0].pBt->pTreeHook = pHook;
  db->aDb[0].pBt->eHookMode = (u8)eMode;
  changeDataVersion(db);
}

/* Without a journal, a rollback empties the cache and leaves the rest to the file, which discards its writes. */
static int omitJournal(Pager *pPager){
  u8 journalMode = pPager->journalMode;
  int rc;
  pPager->journalMode = PAGER_JOURNALMODE_OFF;
  rc = pPager->eState==PAGER_WRITER_LOCKED ? pager_open_journal(pPager) : SQLITE_OK;
  pPager->journalMode = journalMode;
  return rc;
}

/* Follows BEGIN. Fails if the connection has another schema than the file. */
int tenure_begin_page_writes(sqlite3 *db){
  char *zError = 0;
  int iCookie = 0;
  int rc = sqlite3BtreeBeginTrans(db->aDb[0].pBt, 1, &iCookie);
  changeDataVersion(db);
  if( rc==SQLITE_OK && !DbHasProperty(db, 0, DB_SchemaLoaded) ) rc = sqlite3Init(db, &zError);
  sqlite3DbFree(db, zError);
  if( rc==SQLITE_OK && db->nSavepoint==0 && db->nVdbeActive==0 ) rc = omitJournal(sqlite3BtreePager(db->aDb[0].pBt));
  return rc==SQLITE_OK && iCookie!=db->aDb[0].pSchema->schema_cookie ? SQLITE_SCHEMA : rc;
}

/* Commits the main database alone. The transaction stays open on the temp database. */
int tenure_commit_main_database(sqlite3 *db){
  Vdbe errorHolder = {.db = db};
  int rc = sqlite3VtabSync(db, &errorHolder);
  sqlite3DbFree(db, errorHolder.zErrMsg);
  if( rc==SQLITE_OK ) rc = db->nVdbeRead>0 ? SQLITE_LOCKED : sqlite3BtreeCommit(db->aDb[0].pBt);
  if( rc==SQLITE_OK ) sqlite3VtabCommit(db);
  return rc;
}

/* Like the above. It does nothing while a statement is running. */
void tenure_roll_back_main_database(sqlite3 *db){
  sqlite3VtabRollback(db);
  if( db->nVdbeRead==0 ) sqlite3BtreeRollback(db->aDb[0].pBt, SQLITE_OK, 0);
}

/* Returns the OE_ constant of the constraint that has just failed the statement. */
int tenure_get_conflict_action(sqlite3_stmt *pStmt){
  return ((Vdbe*)pStmt)->errorAction;
}
