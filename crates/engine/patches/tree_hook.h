/*
** Redirects the calls that the rest of SQLite makes into btree.c, so that the engine can merge a B-tree
** with a transaction's write buffer. `src/sqlite/trees/ffi.rs` has the other half of the interface.
**
** The BtCursor that the VDBE holds for a merged tree keeps only its state, flags and hints. The real
** cursor is part of its MergedCursor, and never writes.
*/

/* The entry that a merged cursor is at. */
typedef struct MergedEntry {
  const u8 *pRecord;     /* A buffered record, or 0 if the real cursor has the entry */
  u32 nRecord;
  int isPresent;
  i64 iRowid;
} MergedEntry;

struct MergedCursor {
  MergedEntry entry;
  void *pState;          /* Owned by the engine */
  BtCursor *pOuter;
  struct MergedCursor *pNext, **ppPrevious;
  BtCursor stored;
};
typedef struct MergedCursor MergedCursor;

enum CursorOperation {
  MERGE_FIRST, MERGE_LAST, MERGE_NEXT, MERGE_PREVIOUS, MERGE_RESTORE, MERGE_CLEAR, MERGE_FINISH_SEEK,
  MERGE_TEST_EMPTY, MERGE_LARGEST_ROWID, MERGE_DELETE, MERGE_CHECK_DUPLICATE, MERGE_LOCK_KEY_CHANGE,
  MERGE_LOCK_UPDATE_TARGET, MERGE_LOCK_DELETE_TARGET, MERGE_REPORT_READS
};
enum FilterHint { FILTER_START, FILTER_EQUAL, FILTER_LESS, FILTER_AT_MOST, FILTER_GREATER, FILTER_AT_LEAST };
#define MAX_FILTER_VALUE_COUNT 1024
enum EntryUse { ENTRY_PARENT, ENTRY_DELETED, ENTRY_UPDATED };
enum ScanPurpose { SCAN_ORDINARY, SCAN_SKIP_LOCKED, SCAN_CHILD_SEARCH };
enum HookMode { HOOK_NONE, HOOK_BUFFER, HOOK_PAGES, HOOK_CHECKED_PAGES };

int tenure_open_cursor(void *pHook, Pgno, int isWrite, BtCursor *pStored, void **ppState);
void tenure_close_cursor(void *pState);
void tenure_limit_visible_writes(void *pState, i64 nWrite);
int tenure_operate_cursor(void *pState, int eOperation, MergedEntry*);
int tenure_seek_rowid(void *pState, i64, int hints, MergedEntry*);
int tenure_seek_fields(void *pState, UnpackedRecord*, int nField, int iBias, int hints, MergedEntry*);
int tenure_insert_entry(void *pState, i64, const void*, int nData, int nZero, MergedEntry*);
void tenure_set_filter_fields(void *pState, u64 fields, int ePurpose);
int tenure_start_filter_condition(void *pState, int iField);
void tenure_add_filter_bound(void *pState, int eHint, UnpackedRecord *pRegisters, int iRegister);
int tenure_count_added_entries(void *pState, i64*);
int tenure_prepare_page_write(void *pHook, Pgno);
int tenure_check_new_entry(void *pHook, Pgno, i64, const void *pIndexRecord, BtCursor *pFound);
int tenure_check_stored_entry(void *pHook, Pgno, BtCursor*, enum EntryUse);
int tenure_lock_absent_keys(void *pHook);
void tenure_record_page_read(void *pHook, Pgno);
void tenure_set_new_key(void *pHook, const void *pRecord, int nRecord);
int tenure_record_page_delete(void *pHook, Pgno, BtCursor*);
void tenure_begin_statement(void *pHook, int iSavepoint);
void tenure_end_statement(void *pHook, int iSavepoint, int isUndone);

#define isBuffered(pBtree) ((pBtree) && (pBtree)->eHookMode==HOOK_BUFFER)
#define hasBufferedEntry(pCur) ((pCur)->pMerged && (pCur)->pMerged->entry.pRecord)
#define getStoredCursor(pCur) ((pCur)->pMerged ? &(pCur)->pMerged->stored : (pCur))
#define checksLocks(pCur) ((pCur)->pBtree->eHookMode==HOOK_CHECKED_PAGES)

#include "page_snapshots.h"

/* ---- Cursors ---- */

static int hookedCursorSize(void){
  return sqlite3BtreeCursorSize() + ROUND8(sizeof(MergedCursor));
}

/* Sequences are outside transactions, so sqlite_sequence is in no read set and in no buffer. */
static int isSequenceTree(Btree *p, Pgno iRoot){
  Table *pTab = p->db->aDb[0].pSchema->pSeqTab;
  return pTab && pTab->tnum==iRoot;
}

static int hookedCursor(Btree *p, Pgno iRoot, int wrFlag, KeyInfo *pKeyInfo, BtCursor *pCur){
  MergedCursor *pMerged = (MergedCursor*)((u8*)pCur + sqlite3BtreeCursorSize());
  void *pState = 0;
  int rc;
  if( p->eHookMode!=HOOK_NONE && !p->db->init.busy && (wrFlag || !isSequenceTree(p, iRoot)) ){
    rc = tenure_open_cursor(p->pTreeHook, iRoot, wrFlag, &pMerged->stored, &pState);
    if( rc ) return rc;
  }
  if( pState==0 ) return sqlite3BtreeCursor(p, iRoot, wrFlag, pKeyInfo, pCur);
  memset(pMerged, 0, offsetof(MergedCursor, stored));
  sqlite3BtreeCursorZero(&pMerged->stored);
  rc = sqlite3BtreeCursor(p, iRoot, 0, pKeyInfo, &pMerged->stored);
  if( rc ){
    tenure_close_cursor(pState);
    return rc;
  }
  pMerged->pState = pState;
  pMerged->pOuter = pCur;
  pMerged->pNext = p->pMergedList;
  pMerged->ppPrevious = &p->pMergedList;
  if( pMerged->pNext ) pMerged->pNext->ppPrevious = &pMerged->pNext;
  p->pMergedList = pCur->pMerged = pMerged;
  pCur->pBtree = p;
  pCur->eState = CURSOR_INVALID;
  pCur->curFlags = wrFlag ? BTCF_WriteFlag : 0;
  return SQLITE_OK;
}

/* Hides all but the first nWrite writes of the buffer from a cursor that has just been opened. */
static void limitVisibleWrites(BtCursor *pCur, i64 nWrite){
  if( pCur->pMerged ) tenure_limit_visible_writes(pCur->pMerged->pState, nWrite);
}

static int hookedCloseCursor(BtCursor *pCur){
  MergedCursor *pMerged = pCur->pMerged;
  if( pMerged==0 ) return sqlite3BtreeCloseCursor(pCur);
  tenure_close_cursor(pMerged->pState);
  *pMerged->ppPrevious = pMerged->pNext;
  if( pMerged->pNext ) pMerged->pNext->ppPrevious = pMerged->ppPrevious;
  pCur->pMerged = 0;
  pCur->pBtree = 0;
  return sqlite3BtreeCloseCursor(&pMerged->stored);
}

/* Follows each call that has updated the cursor's MergedEntry, and returns that call's result. */
static int acceptEntry(BtCursor *pCur, int rc){
  MergedCursor *pMerged = pCur->pMerged;
  pCur->eState = pMerged->entry.isPresent ? CURSOR_VALID : CURSOR_INVALID;
  if( pMerged->entry.isPresent && !pMerged->entry.pRecord && !pMerged->stored.pKeyInfo ){
    pMerged->entry.iRowid = sqlite3BtreeIntegerKey(&pMerged->stored);
  }
  return rc;
}

static int operateCursor(BtCursor *pCur, enum CursorOperation eOperation){
  return acceptEntry(pCur, tenure_operate_cursor(pCur->pMerged->pState, eOperation, &pCur->pMerged->entry));
}

static int findEntry(BtCursor *pCur, enum CursorOperation eOperation, int *pIsAbsent){
  int rc = operateCursor(pCur, eOperation);
  *pIsAbsent = pCur->eState!=CURSOR_VALID;
  return rc;
}

static int stepCursor(BtCursor *pCur, enum CursorOperation eOperation){
  int rc = operateCursor(pCur, eOperation);
  return rc==SQLITE_OK && pCur->eState!=CURSOR_VALID ? SQLITE_DONE : rc;
}

static int hookedFirst(BtCursor *pCur, int *pRes){
  return pCur->pMerged ? findEntry(pCur, MERGE_FIRST, pRes) : sqlite3BtreeFirst(pCur, pRes);
}

static int hookedLast(BtCursor *pCur, int *pRes){
  return pCur->pMerged ? findEntry(pCur, MERGE_LAST, pRes) : sqlite3BtreeLast(pCur, pRes);
}

/* For OP_NewRowid. If this were a read, any two inserts into a table would conflict. */
static int findLargestRowid(BtCursor *pCur, int *pRes){
  return pCur->pMerged ? findEntry(pCur, MERGE_LARGEST_ROWID, pRes) : sqlite3BtreeLast(pCur, pRes);
}

static int hookedIsEmpty(BtCursor *pCur, int *pRes){
  return pCur->pMerged ? findEntry(pCur, MERGE_TEST_EMPTY, pRes) : sqlite3BtreeIsEmpty(pCur, pRes);
}

static int hookedCursorRestore(BtCursor *pCur, int *pIsDifferent){
  if( pCur->pMerged==0 ) return sqlite3BtreeCursorRestore(pCur, pIsDifferent);
  return findEntry(pCur, MERGE_RESTORE, pIsDifferent);
}

static SQLITE_INLINE int hookedNext(BtCursor *pCur, int flags){
  return pCur->pMerged ? stepCursor(pCur, MERGE_NEXT) : sqlite3BtreeNext(pCur, flags);
}

static SQLITE_INLINE int hookedPrevious(BtCursor *pCur, int flags){
  return pCur->pMerged ? stepCursor(pCur, MERGE_PREVIOUS) : sqlite3BtreePrevious(pCur, flags);
}

static void hookedClearCursor(BtCursor *pCur){
  if( pCur->pMerged ) operateCursor(pCur, MERGE_CLEAR);
  else sqlite3BtreeClearCursor(pCur);
}

/*
** A seek that finds no entry reports that the cursor is before its key, without moving there. A caller
** that needs the preceding entry calls this first. The engine remembers an error, and fails the statement.
*/
static int hookedEof(BtCursor *pCur){
  if( pCur->pMerged && pCur->eState==CURSOR_INVALID ) operateCursor(pCur, MERGE_FINISH_SEEK);
  return sqlite3BtreeEof(pCur);
}

/* Precedes the deletion or the update of a real cursor's entry, or follows a seek that has found a parent's. */
static int checkStoredEntry(BtCursor *pCur, enum EntryUse eUse){
  int rc = restoreCursorPosition(pCur);
  if( rc || pCur->eState!=CURSOR_VALID ) return rc;
  return tenure_check_stored_entry(pCur->pBtree->pTreeHook, pCur->pgnoRoot, pCur, eUse);
}

/* Follows a seek of a real cursor, and returns its result. */
static SQLITE_INLINE int checkParent(BtCursor *pCur, int rc, int *pRes){
  if( (pCur->hints & BTREE_KEY_SHARE)==0 || rc || *pRes || !checksLocks(pCur) ) return rc;
  rc = checkStoredEntry(pCur, ENTRY_PARENT);
  /* The parent is newer than the transaction's snapshot. */
  if( rc==SQLITE_NOTFOUND ) *pRes = -1;
  return rc==SQLITE_NOTFOUND ? SQLITE_OK : rc;
}

/* Follows the opening of each cursor of a statement. */
static void hookedCursorHintFlags(BtCursor *pCur, unsigned hints){
  sqlite3BtreeCursorHintFlags(pCur, hints);
  if( pCur->pBtree && checksLocks(pCur) && !(hints & BTREE_KEY_SHARE) && !(pCur->curFlags & BTCF_WriteFlag) ){
    tenure_record_page_read(pCur->pBtree->pTreeHook, pCur->pgnoRoot);
  }
}

static SQLITE_INLINE int hookedTableMoveto(BtCursor *pCur, i64 iRowid, int bias, int *pRes){
  int rc;
  if( pCur->pMerged==0 ) return checkParent(pCur, sqlite3BtreeTableMoveto(pCur, iRowid, bias, pRes), pRes);
  rc = acceptEntry(pCur, tenure_seek_rowid(pCur->pMerged->pState, iRowid, pCur->hints, &pCur->pMerged->entry));
  /* OP_NotExists ignores an error unless the row exists. */
  *pRes = rc || pCur->eState==CURSOR_VALID ? 0 : -1;
  return rc;
}

static int hookedIndexMoveto(BtCursor *pCur, UnpackedRecord *pKey, int *pRes){
  MergedCursor *pMerged = pCur->pMerged;
  int rc;
  if( pMerged==0 ) return checkParent(pCur, sqlite3BtreeIndexMoveto(pCur, pKey, pRes), pRes);
  rc = tenure_seek_fields(pMerged->pState, pKey, pKey->nField, pKey->default_rc, pCur->hints, &pMerged->entry);
  /* The cursor is at an entry only if that has the fields of pKey. */
  pKey->eqSeen = (u8)pMerged->entry.isPresent;
  *pRes = pMerged->entry.isPresent ? pKey->default_rc : -1;
  return acceptEntry(pCur, rc);
}

static void setFilterFields(BtCursor *pCur, u64 fields, int ePurpose){
  if( pCur->pMerged ) tenure_set_filter_fields(pCur->pMerged->pState, fields, ePurpose);
}

/* iOperand is the field of a new condition, or else the register of its next bound. Returns false if the
** engine does not need the condition. */
static int applyFilterHint(BtCursor *pCur, enum FilterHint eHint, int iOperand, Mem *aRegister){
  UnpackedRecord registers = { .aMem = aRegister };
  if( eHint==FILTER_START ) return pCur->pMerged && tenure_start_filter_condition(pCur->pMerged->pState, iOperand);
  tenure_add_filter_bound(pCur->pMerged->pState, eHint, &registers, iOperand);
  return 1;
}

/* Follows a lookup for a uniqueness constraint that has found an entry. */
static int checkDuplicate(BtCursor *pCur){
  return pCur->pMerged ? operateCursor(pCur, MERGE_CHECK_DUPLICATE) : SQLITE_OK;
}

/* Locks the keys that the uniqueness checks since the last write have not found. */
static int lockAbsentKeys(Btree *p){
  return isBuffered(p) ? tenure_lock_absent_keys(p->pTreeHook) : SQLITE_OK;
}

/* Precedes an update that changes a unique key of the cursor's row. */
static int lockKeyChange(BtCursor *pCur){
  if( pCur->pMerged ) return operateCursor(pCur, MERGE_LOCK_KEY_CHANGE);
  return checksLocks(pCur) ? checkStoredEntry(pCur, ENTRY_DELETED) : SQLITE_OK;
}

/* Directly precedes the deletion of a row that an update will insert again with the key in pRecord. */
static void setNewKey(BtCursor *pCur, const Mem *pRecord){
  if( pCur->pMerged || checksLocks(pCur) ) tenure_set_new_key(pCur->pBtree->pTreeHook, pRecord->z, pRecord->n);
}

/* Precedes the WHERE of an upsert or a BEFORE trigger, which decides whether the cursor's row is written. */
static int lockTargetRow(BtCursor *pCur, int mayRemoveKey){
  if( pCur->pMerged ) return operateCursor(pCur, mayRemoveKey ? MERGE_LOCK_DELETE_TARGET : MERGE_LOCK_UPDATE_TARGET);
  return checksLocks(pCur) ? checkStoredEntry(pCur, mayRemoveKey ? ENTRY_DELETED : ENTRY_UPDATED) : SQLITE_OK;
}

/* Makes a running statement that writes pages report its further entries. */
void tenure_check_page_entries(sqlite3 *db){
  Btree *p = db->aDb[0].pBt;
  if( p->eHookMode==HOOK_PAGES ) p->eHookMode = HOOK_CHECKED_PAGES;
}

/* Makes the cursors that stay open, such as a portal's, report what they have read so far. */
void tenure_report_open_scans(sqlite3 *db){
  MergedCursor *pMerged;
  MergedEntry unusedEntry = {0};
  for(pMerged=db->aDb[0].pBt->pMergedList; pMerged; pMerged=pMerged->pNext){
    tenure_operate_cursor(pMerged->pState, MERGE_REPORT_READS, &unusedEntry);
  }
}

/* ---- Reads ---- */

static SQLITE_INLINE i64 hookedIntegerKey(BtCursor *pCur){
  return pCur->pMerged ? pCur->pMerged->entry.iRowid : sqlite3BtreeIntegerKey(pCur);
}

static SQLITE_INLINE u32 hookedPayloadSize(BtCursor *pCur){
  if( hasBufferedEntry(pCur) ) return pCur->pMerged->entry.nRecord;
  return sqlite3BtreePayloadSize(getStoredCursor(pCur));
}

static SQLITE_INLINE const void *hookedPayloadFetch(BtCursor *pCur, u32 *pnLocal){
  if( !hasBufferedEntry(pCur) ) return sqlite3BtreePayloadFetch(getStoredCursor(pCur), pnLocal);
  /* OP_Column requires that the local part of a record fits a page. */
  *pnLocal = MIN(pCur->pMerged->entry.nRecord, SQLITE_MAX_PAGE_SIZE);
  return pCur->pMerged->entry.pRecord;
}

static int hookedPayload(BtCursor *pCur, u32 iOffset, u32 nByte, void *pOut){
  if( !hasBufferedEntry(pCur) ) return sqlite3BtreePayload(getStoredCursor(pCur), iOffset, nByte, pOut);
  if( (u64)iOffset+nByte>pCur->pMerged->entry.nRecord ) return SQLITE_CORRUPT_BKPT;
  memcpy(pOut, pCur->pMerged->entry.pRecord+iOffset, nByte);
  return SQLITE_OK;
}

static int restoreBlobCursor(BtCursor *pCur){
  int rc = pCur->eState==CURSOR_VALID ? SQLITE_OK : operateCursor(pCur, MERGE_RESTORE);
  return rc==SQLITE_OK && pCur->eState!=CURSOR_VALID ? SQLITE_ABORT : rc;
}

static int hookedPayloadChecked(BtCursor *pCur, u32 iOffset, u32 nByte, void *pOut){
  int rc;
  if( pCur->pMerged==0 ) return sqlite3BtreePayloadChecked(pCur, iOffset, nByte, pOut);
  rc = restoreBlobCursor(pCur);
  return rc ? rc : hookedPayload(pCur, iOffset, nByte, pOut);
}

/* OP_Column identifies a cached large value by this number. */
static i64 hookedOffset(BtCursor *pCur){
  if( hasBufferedEntry(pCur) ) return -(i64)(uptr)pCur->pMerged->entry.pRecord;
  return sqlite3BtreeOffset(getStoredCursor(pCur));
}

/* A buffered record can be larger than the database. */
static i64 hookedMaxRecordSize(BtCursor *pCur){
  if( hasBufferedEntry(pCur) ) return pCur->pMerged->entry.nRecord;
  return sqlite3BtreeMaxRecordSize(getStoredCursor(pCur));
}

static int hookedCount(sqlite3 *db, BtCursor *pCur, i64 *pnEntry){
  i64 nAdded = 0;
  int rc;
  if( pCur->pMerged==0 ) return sqlite3BtreeCount(db, pCur, pnEntry);
  hookedClearCursor(pCur);
  rc = sqlite3BtreeCount(db, &pCur->pMerged->stored, pnEntry);
  sqlite3BtreeClearCursor(&pCur->pMerged->stored);
  if( rc==SQLITE_OK ) rc = tenure_count_added_entries(pCur->pMerged->pState, &nAdded);
  *pnEntry += nAdded;
  return rc;
}

static i64 hookedRowCountEst(BtCursor *pCur){
  BtCursor *pStored = getStoredCursor(pCur);
  if( pCur->pMerged && (pStored->eState!=CURSOR_VALID || !pStored->pPage->leaf) ) return 1;
  return sqlite3BtreeRowCountEst(pStored);
}

/* ---- Writes ---- */

/*
** Precedes a write through pCur, and makes the other cursors of its tree load their entries again.
** Unless pRowid is 0, the write replaces that row and so ends its blob handles.
*/
static int invalidateOtherCursors(BtCursor *pCur, const i64 *pRowid){
  BtCursor *pStored = &pCur->pMerged->stored;
  MergedCursor *pOther;
  for(pOther=pStored->pBtree->pMergedList; pOther; pOther=pOther->pNext){
    BtCursor *pOuter = pOther->pOuter;
    recordUninterruptibleWork(16);
    if( pOuter==pCur || pOther->stored.pgnoRoot!=pStored->pgnoRoot || !pOther->entry.isPresent ) continue;
    if( pOuter->curFlags & BTCF_Pinned ) return SQLITE_CONSTRAINT_PINNED;
    if( (pOuter->curFlags & BTCF_Incrblob) && pRowid && *pRowid==pOther->entry.iRowid ){
      hookedClearCursor(pOuter);
    }else{
      pOuter->eState = CURSOR_REQUIRESEEK;
    }
  }
  return SQLITE_OK;
}

/* Precedes an insert by a real cursor. If that overwrites an entry, the cursor is at it, and seekResult is 0. */
static int checkNewEntry(BtCursor *pCur, const BtreePayload *pX, int seekResult){
  int rc = seekResult ? SQLITE_OK : restoreCursorPosition(pCur);
  BtCursor *pFound = seekResult==0 && pCur->eState==CURSOR_VALID ? pCur : 0;
  return rc ? rc : tenure_check_new_entry(pCur->pBtree->pTreeHook, pCur->pgnoRoot, pX->nKey, pX->pKey, pFound);
}

/* A merged cursor always moves to the new entry, so it needs neither flags nor seekResult. */
static int hookedInsert(BtCursor *pCur, const BtreePayload *pX, int flags, int seekResult){
  MergedCursor *pMerged = pCur->pMerged;
  int rc;
  if( pMerged==0 ){
    rc = checksLocks(pCur) && (flags & BTREE_PREFORMAT)==0 ? checkNewEntry(pCur, pX, seekResult) : SQLITE_OK;
    if( rc==SQLITE_OK ) rc = recordTreeWrite(pCur->pBtree, pCur->pgnoRoot, 0);
    return rc ? rc : sqlite3BtreeInsert(pCur, pX, flags, seekResult);
  }
  /* Only VACUUM copies cells, and it writes pages. */
  if( flags & BTREE_PREFORMAT ) return SQLITE_INTERNAL;
  rc = invalidateOtherCursors(pCur, &pX->nKey);
  if( rc ) return rc;
  if( pMerged->stored.pKeyInfo ){
    rc = tenure_insert_entry(pMerged->pState, 0, pX->pKey, (int)pX->nKey, 0, &pMerged->entry);
  }else{
    rc = tenure_insert_entry(pMerged->pState, pX->nKey, pX->pData, pX->nData, pX->nZero, &pMerged->entry);
  }
  return acceptEntry(pCur, rc);
}

static int hookedDelete(BtCursor *pCur, u8 flags){
  int rc;
  if( pCur->pMerged==0 ){
    rc = checksLocks(pCur) ? checkStoredEntry(pCur, ENTRY_DELETED) : SQLITE_OK;
    if( rc==SQLITE_OK && checksLocks(pCur) && pCur->eState==CURSOR_VALID ){
      rc = tenure_record_page_delete(pCur->pBtree->pTreeHook, pCur->pgnoRoot, pCur);
    }
    if( rc==SQLITE_OK ) rc = recordTreeWrite(pCur->pBtree, pCur->pgnoRoot, 0);
    return rc ? rc : sqlite3BtreeDelete(pCur, flags);
  }
  rc = invalidateOtherCursors(pCur, &pCur->pMerged->entry.iRowid);
  return rc ? rc : operateCursor(pCur, MERGE_DELETE);
}

static int hookedPutData(BtCursor *pCur, u32 iOffset, u32 nByte, void *pData){
  MergedCursor *pMerged = pCur->pMerged;
  u32 nRecord;
  u8 *pRecord;
  int rc;
  if( pMerged==0 ){
    rc = recordTreeWrite(pCur->pBtree, pCur->pgnoRoot, 0);
    return rc ? rc : sqlite3BtreePutData(pCur, iOffset, nByte, pData);
  }
  if( (pCur->curFlags & BTCF_WriteFlag)==0 ) return SQLITE_READONLY;
  rc = restoreBlobCursor(pCur);
  if( rc ) return rc;
  nRecord = hookedPayloadSize(pCur);
  if( (u64)iOffset+nByte>nRecord ) return SQLITE_CORRUPT_BKPT;
  pRecord = sqlite3Malloc(nRecord);
  if( pRecord==0 ) return SQLITE_NOMEM_BKPT;
  rc = hookedPayload(pCur, 0, nRecord, pRecord);
  if( rc==SQLITE_OK ) rc = invalidateOtherCursors(pCur, 0);
  if( rc==SQLITE_OK ){
    memcpy(pRecord+iOffset, pData, nByte);
    rc = tenure_insert_entry(pMerged->pState, pMerged->entry.iRowid, pRecord, nRecord, 0, &pMerged->entry);
  }
  sqlite3_free(pRecord);
  return acceptEntry(pCur, rc);
}

void tenure_close_tree(BtCursor *pCur, KeyInfo *pKeyInfo){
  if( pCur ) hookedCloseCursor(pCur);
  sqlite3_free(pCur);
  sqlite3KeyInfoUnref(pKeyInfo);
}

/* Opens a write cursor outside any statement. tenure_close_tree() must follow, also after a failure. */
static int openTree(sqlite3 *db, Pgno iRoot, Index *pIndex, BtCursor **ppCur, KeyInfo **ppKeyInfo){
  if( pIndex ){
    Parse parse;
    sqlite3ParseObjectInit(&parse, db);
    *ppKeyInfo = sqlite3KeyInfoOfIndex(&parse, pIndex);
    sqlite3DbFree(db, parse.zErrMsg);
    sqlite3ParseObjectReset(&parse);
    if( *ppKeyInfo==0 ) return SQLITE_NOMEM_BKPT;
  }
  *ppCur = sqlite3MallocZero(hookedCursorSize());
  if( *ppCur==0 ) return SQLITE_NOMEM_BKPT;
  return hookedCursor(db->aDb[0].pBt, iRoot, BTREE_WRCSR, *ppKeyInfo, *ppCur);
}

/* Like openTree(). zIndex is that of the tree's description, which spares a search of all indexes. */
int tenure_open_tree(sqlite3 *db, Pgno iRoot, const char *zIndex, BtCursor **ppCur, KeyInfo **ppKeyInfo){
  Index *pIndex = zIndex ? sqlite3HashFind(&db->aDb[0].pSchema->idxHash, zIndex) : 0;
  if( zIndex && (pIndex==0 || pIndex->tnum!=iRoot) ) return SQLITE_INTERNAL;
  return openTree(db, iRoot, pIndex, ppCur, ppKeyInfo);
}

/* Precedes a change that no buffer can hold. */
static int preparePageWrite(Btree *p, Pgno iRoot){
  return p->eHookMode==HOOK_NONE ? SQLITE_OK : tenure_prepare_page_write(p->pTreeHook, iRoot);
}

static int hookedClearTable(Btree *p, int iRoot, i64 *pnChange){
  BtCursor *pCur = 0;
  KeyInfo *pKeyInfo = 0;
  int rc;
  if( !isBuffered(p) ){
    rc = preparePageWrite(p, iRoot);
    if( rc==SQLITE_OK ) rc = recordTreeWrite(p, iRoot, 0);
    return rc ? rc : sqlite3BtreeClearTable(p, iRoot, pnChange);
  }
  rc = openTree(p->db, iRoot, findIndexByRoot(p->db, iRoot), &pCur, &pKeyInfo);
  if( rc==SQLITE_OK ) rc = stepCursor(pCur, MERGE_FIRST);
  while( rc==SQLITE_OK && (rc = hookedDelete(pCur, 0))==SQLITE_OK ){
    if( pnChange ) ++*pnChange;
    rc = stepCursor(pCur, MERGE_NEXT);
  }
  tenure_close_tree(pCur, pKeyInfo);
  return rc==SQLITE_DONE ? SQLITE_OK : rc;
}

static int hookedCreateTable(Btree *p, Pgno *piRoot, int flags){
  int rc = preparePageWrite(p, SCHEMA_ROOT);
  if( rc==SQLITE_OK ) rc = sqlite3BtreeCreateTable(p, piRoot, flags);
  return rc ? rc : recordTreeWrite(p, *piRoot, 1);
}

static int hookedDropTable(Btree *p, int iRoot, int *piMoved){
  int rc = preparePageWrite(p, iRoot);
  if( rc==SQLITE_OK ) rc = recordTreeWrite(p, iRoot, 1);
  return rc ? rc : sqlite3BtreeDropTable(p, iRoot, piMoved);
}

static int hookedUpdateMeta(Btree *p, int iMeta, u32 value){
  int rc = preparePageWrite(p, SCHEMA_ROOT);
  return rc ? rc : sqlite3BtreeUpdateMeta(p, iMeta, value);
}

/* ---- Transactions. A buffered one only reads the file. ---- */

static int hookedBeginTrans(Btree *p, int wrFlag, int *pSchemaVersion){
  return sqlite3BtreeBeginTrans(p, isBuffered(p) ? 0 : wrFlag, pSchemaVersion);
}

static int hookedBeginStmt(Btree *p, int iStatement){
  if( !isBuffered(p) ) return sqlite3BtreeBeginStmt(p, iStatement);
  tenure_begin_statement(p->pTreeHook, iStatement-1);
  return SQLITE_OK;
}

static int hookedSavepoint(Btree *p, int op, int iSavepoint){
  MergedCursor *pMerged;
  if( !isBuffered(p) ) return sqlite3BtreeSavepoint(p, op, iSavepoint);
  tenure_end_statement(p->pTreeHook, iSavepoint, op==SAVEPOINT_ROLLBACK);
  for(pMerged=p->pMergedList; pMerged && op==SAVEPOINT_ROLLBACK; pMerged=pMerged->pNext){
    if( pMerged->entry.isPresent ) pMerged->pOuter->eState = CURSOR_REQUIRESEEK;
  }
  return SQLITE_OK;
}

#define sqlite3BtreeBeginStmt hookedBeginStmt
#define sqlite3BtreeBeginTrans hookedBeginTrans
#define sqlite3BtreeClearCursor hookedClearCursor
#define sqlite3BtreeClearTable hookedClearTable
#define sqlite3BtreeCloseCursor hookedCloseCursor
#define sqlite3BtreeCount hookedCount
#define sqlite3BtreeCreateTable hookedCreateTable
#define sqlite3BtreeCursor hookedCursor
#define sqlite3BtreeCursorHintFlags hookedCursorHintFlags
#define sqlite3BtreeCursorRestore hookedCursorRestore
#define sqlite3BtreeCursorSize hookedCursorSize
#define sqlite3BtreeDelete hookedDelete
#define sqlite3BtreeDropTable hookedDropTable
#define sqlite3BtreeEof hookedEof
#define sqlite3BtreeFirst hookedFirst
#define sqlite3BtreeIndexMoveto hookedIndexMoveto
#define sqlite3BtreeInsert hookedInsert
#define sqlite3BtreeIntegerKey hookedIntegerKey
#define sqlite3BtreeIsEmpty hookedIsEmpty
#define sqlite3BtreeLast hookedLast
#define sqlite3BtreeMaxRecordSize hookedMaxRecordSize
#define sqlite3BtreeNext hookedNext
#define sqlite3BtreeOffset hookedOffset
#define sqlite3BtreePayload hookedPayload
#define sqlite3BtreePayloadChecked hookedPayloadChecked
#define sqlite3BtreePayloadFetch hookedPayloadFetch
#define sqlite3BtreePayloadSize hookedPayloadSize
#define sqlite3BtreePrevious hookedPrevious
#define sqlite3BtreePutData hookedPutData
#define sqlite3BtreeRowCountEst hookedRowCountEst
#define sqlite3BtreeSavepoint hookedSavepoint
#define sqlite3BtreeTableMoveto hookedTableMoveto
#define sqlite3BtreeUpdateMeta hookedUpdateMeta
