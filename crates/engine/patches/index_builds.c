/*
** Builds an index beside other commits. `src/sqlite/index_build.rs` declares these functions.
**
** Until CREATE INDEX adopts the tree, each of its pages is a leaf of the free list, whose content SQLite
** ignores. So every commit leaves a valid database, and an abandoned build leaves only free pages. The
** build's trunks are consecutive and follow all ordinary ones. No other transaction passes the first,
** for as long as the file reports it as reserved.
*/

#define FCNTL_TEST_RESERVED_TRUNK 0x7E01

enum { QUERY_ALL_ENTRIES, QUERY_ROW_ENTRY, QUERY_VIOLATION };
enum { ENTRY_APPEND, ENTRY_INSERT, ENTRY_DELETE, ENTRY_SEEK };

/* Makes a CREATE INDEX compile to a query. All fields but the first are results. */
struct IndexQuery {
  int eKind;
  int nUniqueField;
  u64 mField;            /* The fields of a row that an entry depends on. The last bit stands for all others */
  KeyInfo *pKeyInfo;
  char *zDefinition;     /* As in sqlite_schema */
};

struct IndexTree {
  sqlite3 *db;
  KeyInfo *pKeyInfo;
  int nUniqueField;
  Pgno iRoot, iFirstTrunk, iLastTrunk;
  u32 nListed;           /* The leaves and trunks after iFirstTrunk */
  int nUnused;
  Pgno *aUnused;         /* Those of them that are not part of the tree */
  BtCursor cursor;
};

extern struct IndexTree *tenure_take_built_tree(Pgno iTableRoot, const char *zDefinition);

/* ---- The free list ---- */

static int isTrunkReserved(BtShared *pBt, Pgno iTrunk){
  return sqlite3OsFileControl(sqlite3PagerFile(pBt->pPager), FCNTL_TEST_RESERVED_TRUNK, &iTrunk)==SQLITE_OK;
}

static int readPageField(BtShared *pBt, Pgno iPage, int iOffset, u32 *pValue){
  MemPage *pPage;
  int rc = iPage>btreePagecount(pBt) ? SQLITE_CORRUPT_BKPT : btreeGetPage(pBt, iPage, &pPage, 0);
  if( rc ) return rc;
  *pValue = get4byte(&pPage->aData[iOffset]);
  releasePage(pPage);
  return SQLITE_OK;
}

static int writePageField(BtShared *pBt, Pgno iPage, int iOffset, u32 value){
  MemPage *pPage;
  int rc = btreeGetPage(pBt, iPage, &pPage, 0);
  if( rc ) return rc;
  rc = sqlite3PagerWrite(pPage->pDbPage);
  if( rc==SQLITE_OK ) put4byte(&pPage->aData[iOffset], value);
  releasePage(pPage);
  return rc;
}

static int addToFreeCount(BtShared *pBt, i64 nPage){
  return writePageField(pBt, 1, 36, (u32)(get4byte(&pBt->pPage1->aData[36]) + nPage));
}

/* Finds 0 if the free list is empty. */
static int findLastTrunk(BtShared *pBt, Pgno *piTrunk){
  u32 nFree = get4byte(&pBt->pPage1->aData[36]);
  Pgno iNext = nFree ? get4byte(&pBt->pPage1->aData[32]) : 0;
  int rc = SQLITE_OK;
  for(*piTrunk=0; iNext && rc==SQLITE_OK; nFree--){
    *piTrunk = iNext;
    rc = nFree ? readPageField(pBt, iNext, 0, &iNext) : SQLITE_CORRUPT_BKPT;
  }
  return rc;
}

/* Inserts an empty trunk after iPrevious, or into the empty free list if that is 0. */
static int insertTrunk(BtShared *pBt, Pgno iPrevious, MemPage *pTrunk){
  Pgno iNext = 0;
  int rc = iPrevious ? readPageField(pBt, iPrevious, 0, &iNext) : SQLITE_OK;
  memset(pTrunk->aData, 0, pBt->pageSize);
  put4byte(pTrunk->aData, iNext);
  if( rc==SQLITE_OK ) rc = writePageField(pBt, iPrevious ? iPrevious : 1, iPrevious ? 0 : 32, pTrunk->pgno);
  return rc ? rc : addToFreeCount(pBt, 1);
}

static int addUnusedPage(struct IndexTree *p, Pgno iPage){
  int i;
  p->aUnused = sqlite3ArrayAllocate(p->db, p->aUnused, sizeof(Pgno), &p->nUnused, &i);
  if( i<0 ) return SQLITE_NOMEM_BKPT;
  p->aUnused[i] = iPage;
  return SQLITE_OK;
}

static int addReservedLeaf(BtShared *pBt, Pgno iPage){
  struct IndexTree *p = pBt->pIndexTree;
  u32 nLeaf = 0;
  int rc = readPageField(pBt, p->iLastTrunk, 4, &nLeaf);
  if( rc==SQLITE_OK && nLeaf>=pBt->usableSize/4 - 8 ){
    Pgno iPrevious = p->iLastTrunk;
    MemPage *pTrunk;
    rc = allocateUnlistedPage(pBt, &pTrunk, &p->iLastTrunk, 0, BTALLOC_ANY);
    if( rc ) return rc;
    rc = insertTrunk(pBt, iPrevious, pTrunk);
    releasePage(pTrunk);
    if( rc==SQLITE_OK ) rc = addUnusedPage(p, p->iLastTrunk);
    p->nListed++;
    nLeaf = 0;
  }
  if( rc==SQLITE_OK ) rc = writePageField(pBt, p->iLastTrunk, 8 + 4*nLeaf, iPage);
  if( rc==SQLITE_OK ) rc = writePageField(pBt, p->iLastTrunk, 4, nLeaf+1);
  p->nListed++;
  return rc ? rc : addToFreeCount(pBt, 1);
}

static int allocateBtreePage(BtShared *pBt, MemPage **ppPage, Pgno *pPgno, Pgno nearby, u8 eMode){
  int rc = allocateUnlistedPage(pBt, ppPage, pPgno, nearby, eMode);
  if( rc==SQLITE_OK && pBt->pIndexTree && (rc = addReservedLeaf(pBt, *pPgno))!=SQLITE_OK ){
    releasePage(*ppPage);
    *ppPage = 0;
  }
  return rc;
}

/* Only a rollback of the whole transaction, which discards the file's writes, restores the page. */
static int freeUnreadPage(BtShared *pBt, Pgno iPage){
  int rc;
  recordUninterruptibleWork(256);
  pBt->newTrunkFlags = PAGER_GET_NOCONTENT;
  rc = freePage2(pBt, 0, iPage);
  pBt->newTrunkFlags = 0;
  return rc;
}

/* Removes the pages of the tree that was built for zDefinition from the free list. *piRoot stays 0 without one. */
static int adoptBuiltTree(BtShared *pBt, Pgno iTableRoot, const char *zDefinition, Pgno *piRoot){
  struct IndexTree *p = tenure_take_built_tree(iTableRoot, zDefinition);
  Pgno iNext;
  int rc, i;
  if( p==0 ) return SQLITE_OK;
  *piRoot = p->iRoot;
  rc = readPageField(pBt, p->iLastTrunk, 0, &iNext);
  if( rc==SQLITE_OK ) rc = writePageField(pBt, p->iFirstTrunk, 0, iNext);
  if( rc==SQLITE_OK ) rc = writePageField(pBt, p->iFirstTrunk, 4, 0);
  if( rc==SQLITE_OK ) rc = addToFreeCount(pBt, -(i64)p->nListed);
  for(i=0; i<p->nUnused && rc==SQLITE_OK; i++) rc = freeUnreadPage(pBt, p->aUnused[i]);
  return rc;
}

/* ---- Queries, whose rows are index records ---- */

/* Outputs the entries of the current row of iTable. */
static void codeRowEntry(Parse *pParse, Index *pIndex, int iTable){
  Vdbe *v = pParse->pVdbe;
  int address = sqlite3VdbeCurrentAddr(v);
  codeRowEntries(pParse, pIndex, iTable, -1, ++pParse->nMem);
  for(; address<sqlite3VdbeCurrentAddr(v); address++){
    VdbeOp *pOp = sqlite3VdbeGetOp(v, address);
    if( pOp->opcode==OP_Column && pOp->p1==iTable ) pParse->db->pIndexQuery->mField |= (u64)1<<MIN(pOp->p2, 63);
  }
}

static void codeTableScan(Parse *pParse, Index *pIndex, int iTable){
  Vdbe *v = pParse->pVdbe;
  int address = sqlite3VdbeAddOp1(v, OP_Rewind, iTable);
  codeRowEntry(pParse, pIndex, iTable);
  sqlite3VdbeAddOp2(v, OP_Next, iTable, address+1);
  sqlite3VdbeJumpHere(v, address);
}

/* Its parameter is a rowid, or in a table without those a record that starts with the primary key. */
static void codeRowLookup(Parse *pParse, Index *pIndex, int iTable){
  Vdbe *v = pParse->pVdbe;
  int regRow = ++pParse->nMem;
  int endLabel = sqlite3VdbeMakeLabel(pParse), i;
  sqlite3VdbeAddOp2(v, OP_Variable, ++pParse->nVar, regRow);
  if( HasRowid(pIndex->pTable) ){
    sqlite3VdbeAddOp3(v, OP_SeekRowid, iTable, endLabel, regRow);
  }else{
    int nKey = sqlite3PrimaryKeyIndex(pIndex->pTable)->nKeyCol, regKey = pParse->nMem+1, iRow = pParse->nTab++;
    pParse->nMem += nKey;
    sqlite3VdbeAddOp3(v, OP_OpenPseudo, iRow, regRow, nKey);
    for(i=0; i<nKey; i++) sqlite3VdbeAddOp3(v, OP_Column, iRow, i, regKey+i);
    sqlite3VdbeAddOp4Int(v, OP_NotFound, iTable, endLabel, regKey, nKey);
  }
  codeRowEntry(pParse, pIndex, iTable);
  sqlite3VdbeResolveLabel(v, endLabel);
}

/* Replaces the program of a CREATE INDEX in the main database. */
static void codeIndexQuery(Parse *pParse, Index *pIndex, char *zDefinition){
  struct IndexQuery *pQuery = pParse->db->pIndexQuery;
  int iTable = pParse->nTab++;
  sqlite3KeyInfoUnref(pQuery->pKeyInfo);
  sqlite3DbFree(pParse->db, pQuery->zDefinition);
  pQuery->pKeyInfo = sqlite3KeyInfoOfIndex(pParse, pIndex);
  pQuery->zDefinition = zDefinition;
  pQuery->nUniqueField = IsUniqueIndex(pIndex) ? pIndex->nKeyCol : 0;
  sqlite3VdbeSetNumCols(pParse->pVdbe, 1);
  sqlite3CodeVerifySchema(pParse, 0);
  sqlite3OpenTable(pParse, iTable, 0, pIndex->pTable, OP_OpenRead);
  if( pQuery->eKind==QUERY_ALL_ENTRIES ){
    codeTableScan(pParse, pIndex, iTable);
  }else if( pQuery->eKind==QUERY_ROW_ENTRY ){
    codeRowLookup(pParse, pIndex, iTable);
  }else{
    codeIndexBuildViolation(pParse, pIndex);
  }
}

/* Applies to the statements that are compiled until the next call, which frees the results in pQuery. */
void tenure_set_index_query(sqlite3 *db, struct IndexQuery *pQuery){
  if( db->pIndexQuery ){
    sqlite3KeyInfoUnref(db->pIndexQuery->pKeyInfo);
    sqlite3DbFree(db, db->pIndexQuery->zDefinition);
  }
  db->pIndexQuery = pQuery;
}

/* Adds the sizes of the entries at iRoot to *pnByte, with nOverhead for each, until that exceeds nMax. */
int tenure_measure_tree(sqlite3 *db, Pgno iRoot, u64 nOverhead, u64 nMax, u64 *pnByte){
  Btree *pBtree = db->aDb[0].pBt;
  KeyInfo unusedOrder = {0};
  BtCursor cursor = {0};
  int rc = sqlite3BtreeBeginTrans(pBtree, 0, 0);
  if( rc==SQLITE_OK ) rc = sqlite3BtreeCursor(pBtree, iRoot, 0, findIndexByRoot(db, iRoot) ? &unusedOrder : 0, &cursor);
  if( rc==SQLITE_OK ) rc = tenure_rewind_stored(&cursor, 1);
  for(; rc==SQLITE_OK && *pnByte<=nMax; rc=tenure_step_stored(&cursor, 1)){
    *pnByte += sqlite3BtreePayloadSize(&cursor) + nOverhead;
  }
  sqlite3BtreeCloseCursor(&cursor);
  return rc==SQLITE_DONE ? SQLITE_OK : rc;
}

/* ---- The tree. The caller commits or rolls back the transaction that each of these starts. ---- */

/* Follows the compilation of a query. */
struct IndexTree *tenure_create_index_tree(sqlite3 *db){
  struct IndexTree *p = sqlite3MallocZero(sizeof(*p));
  if( p==0 ) return 0;
  p->db = db;
  p->pKeyInfo = sqlite3KeyInfoRef(db->pIndexQuery->pKeyInfo);
  p->nUniqueField = db->pIndexQuery->nUniqueField;
  return p;
}

/* Returns the collation of a field of the entries, or 0 after the last one. */
const char *tenure_describe_index_field(struct IndexTree *p, int iField, int *pIsDescending){
  KeyInfo *pKeyInfo = p->pKeyInfo;
  if( iField>=pKeyInfo->nAllField ) return 0;
  *pIsDescending = pKeyInfo->aSortFlags[iField] & KEYINFO_ORDER_DESC;
  return pKeyInfo->aColl[iField] ? pKeyInfo->aColl[iField]->zName : sqlite3StrBINARY;
}

void tenure_free_index_tree(struct IndexTree *p){
  sqlite3KeyInfoUnref(p->pKeyInfo);
  sqlite3DbFree(p->db, p->aUnused);
  sqlite3_free(p);
}

static int beginTreeWrite(Btree *pBtree){
  int rc = sqlite3BtreeBeginTrans(pBtree, 1, 0);
  return rc ? rc : omitJournal(sqlite3BtreePager(pBtree));
}

int tenure_read_free_list(sqlite3 *db){
  Pgno iTrunk;
  int rc = sqlite3BtreeBeginTrans(db->aDb[0].pBt, 0, 0);
  return rc ? rc : findLastTrunk(db->aDb[0].pBt->pBt, &iTrunk);
}

/* The file must report *piTrunk as reserved before the next call. */
int tenure_add_first_trunk(struct IndexTree *p, Pgno *piTrunk){
  Btree *pBtree = p->db->aDb[0].pBt;
  MemPage *pTrunk;
  Pgno iPrevious;
  int rc = beginTreeWrite(pBtree);
  if( rc==SQLITE_OK ) rc = allocateUnlistedPage(pBtree->pBt, &pTrunk, piTrunk, 0, BTALLOC_ANY);
  if( rc ) return rc;
  p->iFirstTrunk = p->iLastTrunk = *piTrunk;
  rc = findLastTrunk(pBtree->pBt, &iPrevious);
  if( rc==SQLITE_OK ) rc = insertTrunk(pBtree->pBt, iPrevious, pTrunk);
  releasePage(pTrunk);
  return rc;
}

/* tenure_close_index_tree() must follow, also after a failure. */
int tenure_open_index_tree(struct IndexTree *p, int isWrite){
  Btree *pBtree = p->db->aDb[0].pBt;
  int rc = isWrite ? beginTreeWrite(pBtree) : sqlite3BtreeBeginTrans(pBtree, 0, 0);
  pBtree->pBt->pIndexTree = p;
  sqlite3BtreeCursorZero(&p->cursor);
  if( rc==SQLITE_OK && p->iRoot==0 ){
    rc = isWrite && p->iFirstTrunk ? sqlite3BtreeCreateTable(pBtree, &p->iRoot, BTREE_BLOBKEY) : SQLITE_INTERNAL;
  }
  return rc ? rc : sqlite3BtreeCursor(pBtree, p->iRoot, isWrite ? BTREE_WRCSR : 0, p->pKeyInfo, &p->cursor);
}

void tenure_close_index_tree(struct IndexTree *p){
  sqlite3BtreeCloseCursor(&p->cursor);
  p->db->aDb[0].pBt->pBt->pIndexTree = 0;
}

static int hasNullField(const u8 *pRecord, int nField){
  u32 serialType;
  pRecord += getVarint32(pRecord, serialType);
  while( nField-- ){
    pRecord += getVarint32(pRecord, serialType);
    if( serialType==0 ) return 1;
  }
  return 0;
}

static int seekIndexEntry(BtCursor *pCur, const u8 *pRecord, int nRecord, int nField, int *pOrder){
  int rc = tenure_seek_stored_record(pCur, pRecord, nRecord, nField, pOrder);
  return rc==SQLITE_DONE ? SQLITE_OK : rc;
}

/* Reads the pages among which balance_nonroot() would distribute the cells of the cursor's page. */
static int readSiblingPages(BtCursor *pCur){
  MemPage *pParent;
  int rc = SQLITE_OK, iLast, i;
  u32 unusedField;
  if( pCur->iPage<=0 ) return SQLITE_OK;
  pParent = pCur->apPage[pCur->iPage-1];
  iLast = MIN(MAX(pCur->aiIdx[pCur->iPage-1]+1, 2), pParent->nCell);
  for(i=MAX(iLast-2, 0); i<=iLast && rc==SQLITE_OK; i++){
    const u8 *pChild = i<pParent->nCell ? findCell(pParent, i) : &pParent->aData[pParent->hdrOffset+8];
    rc = readPageField(pCur->pBt, get4byte(pChild), 0, &unusedField);
  }
  return rc;
}

/* Returns SQLITE_CONSTRAINT, with no effect, if an insert would repeat a unique key. */
int tenure_change_index_tree(struct IndexTree *p, int eOperation, const u8 *pRecord, int nRecord){
  BtCursor *pCur = &p->cursor;
  int iOrder = -1, rc = SQLITE_OK;
  if( eOperation==ENTRY_APPEND ){
    pCur->hints = BTREE_BULKLOAD;
    if( pCur->eState!=CURSOR_VALID ) rc = sqlite3BtreeLast(pCur, &iOrder);
    return rc ? rc : tenure_insert_stored(pCur, 0, pRecord, nRecord, -1);
  }
  if( eOperation==ENTRY_INSERT && p->nUniqueField && !hasNullField(pRecord, p->nUniqueField) ){
    rc = seekIndexEntry(pCur, pRecord, nRecord, p->nUniqueField, &iOrder);
    if( rc || iOrder==0 ) return rc ? rc : SQLITE_CONSTRAINT;
  }
  rc = seekIndexEntry(pCur, pRecord, nRecord, p->pKeyInfo->nAllField, &iOrder);
  if( rc || eOperation==ENTRY_SEEK ) return rc ? rc : readSiblingPages(pCur);
  if( (iOrder==0)!=(eOperation==ENTRY_DELETE) ) return SQLITE_CORRUPT_INDEX;
  return iOrder==0 ? tenure_delete_stored(pCur) : tenure_insert_stored(pCur, 0, pRecord, nRecord, iOrder);
}
