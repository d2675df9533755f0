/*
** Gives a statement a snapshot of the B-trees whose writes no buffer can hide: those of the temp database, and those of
** the main one in a transaction that writes pages. `src/sqlite/page_snapshots.rs` has the other half of the interface.
**
** While a snapshot is open, the pager gives the engine each page before its first change. A read cursor of the snapshot
** stays on the database's Btree until its tree is written. It then moves to a read-only Btree whose file consists of the
** saved pages and the unchanged ones. This file precedes the redirections in tree_hook.h.
*/

enum TreeVersion { TREE_WITHOUT_SNAPSHOT, TREE_CURRENT, TREE_SAVED };

_Bool tenure_record_tree_write(void *pSavedPages, Pgno iRoot, _Bool isDefinition);
int tenure_choose_tree_version(void *pSavedPages, u64 iSnapshot, Pgno iRoot, enum TreeVersion*);
int tenure_read_saved_page(void *pSavedPages, u64 iSnapshot, Pgno, void *pOut, int nByte, _Bool *pIsSaved);
void tenure_record_virtual_write(void *pSavedPages, const void *pVtab);
int tenure_check_virtual_read(void *pSavedPages, u64 iSnapshot, const void *pVtab);

/* One database at one snapshot. */
typedef struct SnapshotFile {
  sqlite3_file base;
  u64 iSnapshot;
  Pager *pSource;
  Btree *pBtree;               /* Reads this file */
  struct SnapshotFile *pNext;  /* That of another snapshot of the database */
} SnapshotFile;

#define getSavedPages(pBtree) ((pBtree)->pBt->pPager->pSavedPages)

/* Page 1 is always the current one, since no snapshot covers sqlite_schema. */
static int readSnapshotFile(sqlite3_file *pBase, void *pOut, int nByte, i64 iOffset){
  SnapshotFile *pFile = (SnapshotFile*)pBase;
  Pager *pSource = pFile->pSource;
  Pgno iPage = (Pgno)(iOffset/pSource->pageSize) + 1;
  DbPage *pPage = 0;
  _Bool isSaved = 0;
  if( nByte!=pSource->pageSize ) return SQLITE_INTERNAL;
  int rc = iPage==1 ? SQLITE_OK
      : tenure_read_saved_page(pSource->pSavedPages, pFile->iSnapshot, iPage, pOut, nByte, &isSaved);
  if( rc || isSaved ) return rc;
  rc = sqlite3PagerGet(pSource, iPage, &pPage, PAGER_GET_READONLY);
  if( rc ) return rc;
  memcpy(pOut, sqlite3PagerGetData(pPage), nByte);
  /* The database's own Btree keeps a reference to page 1. */
  sqlite3PagerUnrefNotNull(pPage);
  return SQLITE_OK;
}

static int getSnapshotFileSize(sqlite3_file *pBase, i64 *pnByte){
  Pager *pSource = ((SnapshotFile*)pBase)->pSource;
  *pnByte = pSource->dbSize*(i64)pSource->pageSize;
  return SQLITE_OK;
}

static int returnZero(sqlite3_file *pBase){ return 0; }
static int ignoreLock(sqlite3_file *pBase, int eLock){ return SQLITE_OK; }
static int ignoreFileControl(sqlite3_file *pBase, int op, void *pArg){ return SQLITE_NOTFOUND; }

static const sqlite3_io_methods snapshotFileMethods = {
  .iVersion = 1, .xClose = returnZero, .xRead = readSnapshotFile, .xFileSize = getSnapshotFileSize, .xLock = ignoreLock,
  .xUnlock = ignoreLock, .xFileControl = ignoreFileControl, .xSectorSize = returnZero, .xDeviceCharacteristics = returnZero
};

#define SNAPSHOT_CACHE_PAGE_COUNT 128

/* Returns the Btree of the database p at iSnapshot in *ppOut. p must have a transaction. */
static int openSnapshotBtree(Btree *p, u64 iSnapshot, Btree **ppOut){
  SnapshotFile *pFile = p->pSnapshotFile;
  while( pFile && pFile->iSnapshot!=iSnapshot ) pFile = pFile->pNext;
  if( pFile ){
    *ppOut = pFile->pBtree;
    return SQLITE_OK;
  }
  pFile = sqlite3Malloc(sizeof(*pFile));
  if( !pFile ) return SQLITE_NOMEM_BKPT;
  *pFile = (SnapshotFile){{&snapshotFileMethods}, iSnapshot, p->pBt->pPager, 0, p->pSnapshotFile};
  const int flags = SQLITE_OPEN_READWRITE|SQLITE_OPEN_CREATE|SQLITE_OPEN_EXCLUSIVE|SQLITE_OPEN_DELETEONCLOSE
      |SQLITE_OPEN_TRANSIENT_DB;
  int rc = sqlite3BtreeOpen(p->db->pVfs, 0, p->db, &pFile->pBtree, BTREE_OMIT_JOURNAL, flags);
  if( rc==SQLITE_OK ) rc = sqlite3BtreeSetPageSize(pFile->pBtree, p->pBt->pageSize, 0, 0);
  if( rc==SQLITE_OK ){
    /* A pager without a file name opens no file before its first write. */
    Pager *pPager = pFile->pBtree->pBt->pPager;
    assert( !MEMDB && !isOpen(pPager->fd) );
    pPager->fd = &pFile->base;
    pPager->dbSize = MAX(pFile->pSource->dbSize, p->pBt->nPage);
    pFile->pBtree->pBt->btsFlags |= BTS_NO_WAL;
    sqlite3BtreeSetCacheSize(pFile->pBtree, SNAPSHOT_CACHE_PAGE_COUNT);
    rc = sqlite3BtreeBeginTrans(pFile->pBtree, 0, 0);
  }
  if( rc ){
    if( pFile->pBtree ) sqlite3BtreeClose(pFile->pBtree);
    sqlite3_free(pFile);
    return rc;
  }
  p->pSnapshotFile = pFile;
  *ppOut = pFile->pBtree;
  return SQLITE_OK;
}

/* pCur must hold no page. */
static void transferCursor(BtCursor *pCur, Btree *pTarget){
  if( pCur->pBt->pCursor==pCur ){
    pCur->pBt->pCursor = pCur->pNext;
  }else{
    pCur->previous->pNext = pCur->pNext;
    if( pCur->pNext ) pCur->pNext->previous = pCur->previous;
  }
  pCur->pBtree = pTarget;
  pCur->pBt = pTarget->pBt;
  pCur->pNext = pCur->pBt->pCursor;
  if( pCur->pNext ) pCur->pNext->previous = pCur;
  pCur->pBt->pCursor = pCur;
}

/* The cursor's tree must still be as at the snapshot, unless the cursor has no position. */
static int moveCursorToSnapshot(BtCursor *pCur){
  Btree *pTarget = 0;
  int rc = openSnapshotBtree(pCur->pBtree, pCur->iSnapshot, &pTarget);
  if( rc==SQLITE_OK && (pCur->eState==CURSOR_VALID || pCur->eState==CURSOR_SKIPNEXT) ) rc = saveCursorPosition(pCur);
  if( rc ) return rc;
  btreeReleaseAllCursorPages(pCur);
  transferCursor(pCur, pTarget);
  return SQLITE_OK;
}

/* Makes a read cursor that has just been opened on pDb see the snapshot iSnapshot, unless that has ended. */
static int attachPageSnapshot(BtCursor *pCur, Db *pDb, u64 iSnapshot){
  Table *pSequences = pDb->pSchema->pSeqTab;
  enum TreeVersion eVersion = TREE_WITHOUT_SNAPSHOT;
  if( pCur->pMerged || !getSavedPages(pDb->pBt) ) return SQLITE_OK;
  if( pCur->pgnoRoot<=SCHEMA_ROOT || (pSequences && pSequences->tnum==pCur->pgnoRoot) ) return SQLITE_OK;
  int rc = tenure_choose_tree_version(getSavedPages(pDb->pBt), iSnapshot, pCur->pgnoRoot, &eVersion);
  if( eVersion!=TREE_WITHOUT_SNAPSHOT ) pCur->iSnapshot = iSnapshot;
  return eVersion==TREE_SAVED ? moveCursorToSnapshot(pCur) : rc;
}

/* Precedes each change of the tree at iRoot in the pages. isDefinition is true if that creates or drops the tree. */
static int recordTreeWrite(Btree *p, Pgno iRoot, int isDefinition){
  int rc = SQLITE_OK;
  if( !getSavedPages(p) ) return SQLITE_OK;
  if( !tenure_record_tree_write(getSavedPages(p), iRoot, isDefinition) ) return SQLITE_OK;
  for(BtCursor *pCur=p->pBt->pCursor, *pNext; pCur && rc==SQLITE_OK; pCur=pNext){
    recordUninterruptibleWork(16);
    pNext = pCur->pNext;
    if( pCur->iSnapshot && pCur->pgnoRoot==iRoot ) rc = moveCursorToSnapshot(pCur);
  }
  return rc;
}

/* ---- Virtual tables, which read their shadow tables with statements of their own and so have no snapshot ---- */

static int isTempVirtualTable(sqlite3 *db, VTable *pVTable){
  for(HashElem *pElem=sqliteHashFirst(&db->aDb[1].pSchema->tblHash); pElem; pElem=sqliteHashNext(pElem)){
    Table *pTab = sqliteHashData(pElem);
    if( IsVirtual(pTab) && pTab->u.vtab.p==pVTable ) return 1;
  }
  return 0;
}

/* A trigger in SQLite's syntax keeps SQLite's behavior. */
static void recordVirtualWrite(Vdbe *v, VTable *pVTable){
  Btree *pMain = v->db->aDb[0].pBt;
  if( getSavedPages(pMain) && !v->pFrame && (!isBuffered(pMain) || isTempVirtualTable(v->db, pVTable)) ){
    tenure_record_virtual_write(getSavedPages(pMain), pVTable->pVtab);
  }
}

static int checkVirtualRead(Vdbe *v, sqlite3_vtab *pVtab){
  Btree *pMain = v->db->aDb[0].pBt;
  if( !v->iPageSnapshot || v->pFrame || !getSavedPages(pMain) ) return SQLITE_OK;
  return tenure_check_virtual_read(getSavedPages(pMain), v->iPageSnapshot, pVtab);
}

/* ---- What the engine calls ---- */

/* Precedes the outermost snapshot. Until it ends, the last two arguments receive the pages of the two databases. */
void tenure_start_saving_pages(sqlite3 *db, void *pHandle, void *pMainPages, void *pTempPages){
  db->pSnapshotOwner = pHandle;
  db->pSavedTempPages = pTempPages;
  getSavedPages(db->aDb[0].pBt) = pMainPages;
  if( db->aDb[1].pBt ) getSavedPages(db->aDb[1].pBt) = pTempPages;
}

/* A cursor that outlives its saved pages fails at its next use. */
static void closeSnapshotBtree(Btree *p, u64 iSnapshot){
  SnapshotFile **ppFile = &p->pSnapshotFile;
  while( *ppFile && (*ppFile)->iSnapshot!=iSnapshot ) ppFile = &(*ppFile)->pNext;
  SnapshotFile *pFile = *ppFile;
  if( !pFile ) return;
  *ppFile = pFile->pNext;
  sqlite3BtreeTripAllCursors(pFile->pBtree, SQLITE_ABORT, 0);
  while( pFile->pBtree->pBt->pCursor ) transferCursor(pFile->pBtree->pBt->pCursor, p);
  sqlite3BtreeClose(pFile->pBtree);
  sqlite3_free(pFile);
}

void tenure_end_page_snapshot(sqlite3 *db, u64 iSnapshot, _Bool isOutermost){
  if( isOutermost ) db->pSnapshotOwner = db->pSavedTempPages = 0;
  for(int i=0; i<2; i++){
    Btree *p = db->aDb[i].pBt;
    if( !p ) continue;
    closeSnapshotBtree(p, iSnapshot);
    for(BtCursor *pCur=p->pBt->pCursor; pCur; pCur=pCur->pNext){
      recordUninterruptibleWork(16);
      if( pCur->iSnapshot==iSnapshot ) pCur->iSnapshot = 0;
    }
    if( isOutermost ) getSavedPages(p) = 0;
  }
}

/* The statement's reads see the pages of the snapshot iSnapshot, or for 0 the current ones. */
void tenure_set_page_snapshot(sqlite3_stmt *pStmt, u64 iSnapshot){
  Vdbe *v = (Vdbe*)pStmt;
  v->iPageSnapshot = iSnapshot;
  v->wasExpiredAtSnapshot = v->eVdbeState==VDBE_RUN_STATE && v->expired==1;
}
