/*
** Plans and runs the search of an inverted index. `src/sqlite/inverted_search.rs` has the other half.
**
** The search is a scan of the table in the order of its rowids, which skips the rows that the index excludes. So it
** satisfies the same ORDER BY, and the loop still tests every condition on each row.
*/

#define MAX_SEARCH_CONDITION_COUNT 8
#define MAX_SEARCH_ARGUMENT_COUNT 4
/* A hint of a cursor whose scans stay within the first field of their seek. */
#define BTREE_SEEK_TERM 0x08
/* The index is assumed to select 0.5% of the rows for one condition, and a quarter as many for each further one. */
#define FIRST_CONDITION_SELECTIVITY 76
#define FURTHER_CONDITION_SELECTIVITY 20

/* `RawShape` in Rust. */
typedef struct ConditionShape {
  const char *zFunction;
  int nArg, iKeyArg, iKey, isLowercased;
} ConditionShape;

typedef struct SearchCondition {
  ConditionShape shape;
  Expr *apArg[MAX_SEARCH_ARGUMENT_COUNT];
  Bitmask prereq;        /* The tables that the other arguments read */
} SearchCondition;

typedef struct IndexEntry {
  const u8 *pTerm;
  int nTerm;
  i64 iRowid;
} IndexEntry;

extern int tenure_is_searchable(const char *zKinds, const ConditionShape*);
extern void tenure_start_search(sqlite3_context*, int, sqlite3_value**);
extern void tenure_take_match(sqlite3_context*, int, sqlite3_value**);

/* The first argument is the index's cursor. */
static void startCountedSearch(sqlite3_context *pContext, int nArg, sqlite3_value **apArg){
  pContext->pVdbe->apCsr[sqlite3_value_int(apArg[0])]->aCount[COUNT_SEARCHES]++;
  tenure_start_search(pContext, nArg, apArg);
}

static const FuncDef startSearchFunction = PRIVATE_FUNCTION(startCountedSearch);
static const FuncDef takeMatchFunction = PRIVATE_FUNCTION(tenure_take_match);

/* ---- Planning ---- */

/* The first is the text with the kinds of the others. */
static ExprList *getInvertedKeys(const Index *pIndex){
  return pIndex->aColExpr->a[0].pExpr->x.pList;
}

/* Fills the function and the arguments of *pOut, unless pExpr has another form. */
static int splitCondition(Parse *pParse, Expr *pExpr, SearchCondition *pOut){
  int iValue;
  if( pExpr->op==TK_EQ && isCallOf(pExpr->pLeft, "pg_text_match") && sqlite3ExprIsInteger(pExpr->pRight, &iValue, 0, 0) && iValue==1 ){
    pExpr = pExpr->pLeft;
  }
  if( pExpr->op==TK_EQ ){
    if( sqlite3ExprIsVector(pExpr->pLeft) || !sqlite3IsBinary(sqlite3ExprCompareCollSeq(pParse, pExpr)) ) return 0;
    *pOut = (SearchCondition){{"=", 2}, {pExpr->pLeft, pExpr->pRight}};
    return 1;
  }
  if( pExpr->op!=TK_FUNCTION || !getArgument(pExpr, 0) || getArgument(pExpr, MAX_SEARCH_ARGUMENT_COUNT) ) return 0;
  *pOut = (SearchCondition){{pExpr->u.zToken, pExpr->x.pList->nExpr}};
  for(int i=0; i<pOut->shape.nArg; i++) pOut->apArg[i] = getArgument(pExpr, i);
  return 1;
}

/* Returns whether the argument at pShape->iKeyArg is a key for which pIndex can search, and completes *pShape. */
static int findSearchedKey(Index *pIndex, int iCursor, Expr *pArg, ConditionShape *pShape){
  ExprList *pKeys = getInvertedKeys(pIndex);
  for(pShape->isLowercased=0; pArg && pShape->isLowercased<2; pShape->isLowercased++){
    pArg = sqlite3ExprSkipCollate(pArg);
    for(pShape->iKey=0; pShape->iKey<pKeys->nExpr-1; pShape->iKey++){
      if( sqlite3ExprCompareSkip(pArg, pKeys->a[pShape->iKey+1].pExpr, iCursor)==0
       && tenure_is_searchable(pKeys->a[0].pExpr->u.zToken, pShape) ) return 1;
    }
    pArg = isCallOf(pArg, "pg_lower") ? getArgument(pArg, 0) : 0;
  }
  return 0;
}

/* Returns whether pIndex, on the table of pItem, can search for pTerm, which *pOut then describes. */
static int matchCondition(WhereInfo *pWInfo, SrcItem *pItem, Index *pIndex, WhereTerm *pTerm, SearchCondition *pOut){
  Bitmask maskSelf = sqlite3WhereGetMask(&pWInfo->sMaskSet, pItem->iCursor);
  ConditionShape *pShape = &pOut->shape;
  if( (pTerm->wtFlags & TERM_VIRTUAL) || (pTerm->prereqAll & maskSelf)==0 ) return 0;
  if( ExprHasProperty(pTerm->pExpr, EP_OuterON) ? pTerm->pExpr->w.iJoin!=pItem->iCursor : pItem->fg.jointype & JT_LEFT ) return 0;
  if( !splitCondition(pWInfo->pParse, pTerm->pExpr, pOut) ) return 0;
  while( !findSearchedKey(pIndex, pItem->iCursor, pOut->apArg[pShape->iKeyArg], pShape) ){
    if( ++pShape->iKeyArg==pShape->nArg ) return 0;
  }
  for(int i=0; i<pShape->nArg; i++){
    if( i!=pShape->iKeyArg ) pOut->prereq |= sqlite3WhereExprUsage(&pWInfo->sMaskSet, pOut->apArg[i]);
  }
  /* The search computes the other arguments once more. */
  return (pOut->prereq & maskSelf)==0 && !isVolatileExpr(pTerm->pExpr);
}

static int isUsableInvertedIndex(WhereClause *pWC, SrcItem *pItem, Index *pIndex){
  Expr *pWhere = pIndex->pPartIdxWhere;
  return pIndex->bInverted && !pItem->fg.notIndexed && (!pItem->fg.isIndexedBy || pItem->u2.pIBIndex==pIndex)
    && (pWC->pWInfo->pTabList->a[0].fg.jointype & JT_LTORJ)==0
    /* The last term of the condition is always true. The parser folds a condition with a false term into 0. */
    && !ExprHasProperty(pWhere, EP_IsFalse)
    && (pWhere->op!=TK_AND || whereUsablePartialIndex(pItem->iCursor, pItem->fg.jointype, pWC, pWhere->pLeft));
}

/* Returns the tables that an inverted index can search for pTerm, which is in an operand of OR. */
static Bitmask findSearchedTables(WhereClause *pWC, WhereTerm *pTerm){
  WhereInfo *pWInfo = pWC->pWInfo;
  Bitmask mask = 0;
  SearchCondition condition;
  for(int i=0; i<pWInfo->pTabList->nSrc && pTerm->pExpr->op==TK_FUNCTION; i++){
    SrcItem *pItem = &pWInfo->pTabList->a[i];
    for(Index *pIndex=pItem->pSTab->pIndex; pIndex; pIndex=pIndex->pNext){
      if( pIndex->bInverted && matchCondition(pWInfo, pItem, pIndex, pTerm, &condition) ){
        mask |= sqlite3WhereGetMask(&pWInfo->sMaskSet, pItem->iCursor);
      }
    }
  }
  return mask;
}

/* Adds a loop for those of apTerm whose tables in aPrereq are among prereq. */
static int addInvertedLoop(WhereLoopBuilder *pBuilder, Index *pIndex, Bitmask prereq, WhereTerm **apTerm, const Bitmask *aPrereq, int nTerm){
  WhereInfo *pWInfo = pBuilder->pWInfo;
  WhereLoop *pNew = pBuilder->pNew;
  LogEst rSize = pIndex->pTable->nRowLogEst;
  if( whereLoopResize(pWInfo->pParse->db, pNew, nTerm) ) return SQLITE_NOMEM_BKPT;
  memset(&pNew->u, 0, sizeof(pNew->u));
  pNew->u.btree.pIndex = pIndex;
  pNew->wsFlags = WHERE_IPK | WHERE_INVERTED;
  pNew->prereq = prereq;
  pNew->iSortIdx = pWInfo->pOrderBy!=0;
  pNew->nLTerm = pNew->nSkip = pNew->rSetup = 0;
  for(int i=0; i<nTerm; i++){
    if( (aPrereq[i] & ~prereq)==0 ) pNew->aLTerm[pNew->nLTerm++] = apTerm[i];
  }
  pNew->nOut = MAX(0, rSize - FIRST_CONDITION_SELECTIVITY - FURTHER_CONDITION_SELECTIVITY*(pNew->nLTerm-1));
  pNew->rRun = sqlite3LogEstAdd(estLog(rSize), pNew->nOut + 26);
  whereLoopOutputAdjust(pBuilder->pWC, pNew, rSize);
  if( pWInfo->pTabList->a[pNew->iTab].fg.fromExists ) pNew->nOut = 0;
  return whereLoopInsert(pBuilder, pNew);
}

/* Replaces whereLoopAddBtree(). */
static int addTableLoops(WhereLoopBuilder *pBuilder, Bitmask mPrereq){
  WhereClause *pWC = pBuilder->pWC;
  SrcItem *pItem = &pBuilder->pWInfo->pTabList->a[pBuilder->pNew->iTab];
  int rc = whereLoopAddBtree(pBuilder, mPrereq);
  for(Index *pIndex=pItem->pSTab->pIndex; pIndex && rc==SQLITE_OK; pIndex=pIndex->pNext){
    WhereTerm *apTerm[MAX_SEARCH_CONDITION_COUNT];
    Bitmask aPrereq[MAX_SEARCH_CONDITION_COUNT];
    SearchCondition condition;
    int nTerm = 0;
    if( !isUsableInvertedIndex(pWC, pItem, pIndex) ) continue;
    for(int i=0; i<pWC->nTerm && nTerm<MAX_SEARCH_CONDITION_COUNT; i++){
      if( !matchCondition(pBuilder->pWInfo, pItem, pIndex, &pWC->a[i], &condition) ) continue;
      apTerm[nTerm] = &pWC->a[i];
      aPrereq[nTerm++] = condition.prereq;
    }
    for(int i=0; i<nTerm && rc==SQLITE_OK; i++){
      rc = addInvertedLoop(pBuilder, pIndex, mPrereq | aPrereq[i], apTerm, aPrereq, nTerm);
    }
  }
  return rc;
}
#define whereLoopAddBtree addTableLoops

/* ---- Code ---- */

/* Leaves the state of the search in regSearch, or 1 if the index excludes no row. */
static void codeSearchStart(WhereInfo *pWInfo, WhereLevel *pLevel, int isReverse, int regSearch){
  Parse *pParse = pWInfo->pParse;
  Vdbe *v = pParse->pVdbe;
  WhereLoop *pLoop = pLevel->pWLoop;
  Index *pIndex = pLoop->u.btree.pIndex;
  int iCursor = pParse->nTab++, regFirst = pParse->nMem+1, reg = regFirst;
  pParse->nMem += 3 + pLoop->nLTerm*(5 + MAX_SEARCH_ARGUMENT_COUNT);
  sqlite3VdbeAddOp3(v, OP_ReopenIdx, iCursor, pIndex->tnum, sqlite3SchemaToIndex(pParse->db, pIndex->pSchema));
  sqlite3VdbeSetP4KeyInfo(pParse, pIndex);
  sqlite3VdbeMultiLoad(v, reg, "iisX", iCursor, isReverse, getInvertedKeys(pIndex)->a[0].pExpr->u.zToken);
  reg += 3;
  for(int i=0; i<pLoop->nLTerm; i++){
    SearchCondition condition;
    ConditionShape *pShape = &condition.shape;
    if( !matchCondition(pWInfo, &pWInfo->pTabList->a[pLevel->iFrom], pIndex, pLoop->aLTerm[i], &condition) ) continue;
    sqlite3VdbeMultiLoad(v, reg, "siiiiX", pShape->zFunction, pShape->nArg, pShape->iKeyArg, pShape->iKey, pShape->isLowercased);
    reg += 5;
    for(int j=0; j<pShape->nArg; j++){
      sqlite3ExprCodeCopy(pParse, j==pShape->iKeyArg ? 0 : condition.apArg[j], reg++);
    }
  }
  sqlite3VdbeAddFunctionCall(pParse, 0, regFirst, regSearch, reg-regFirst, &startSearchFunction, 0);
}

static void codeInvertedLoop(WhereInfo *pWInfo, WhereLevel *pLevel, int isReverse){
  Parse *pParse = pWInfo->pParse;
  Vdbe *v = pParse->pVdbe;
  int regSearch = ++pParse->nMem, regTable = ++pParse->nMem, regRowid = ++pParse->nMem, iTable = pLevel->iTabCur;
  int lblBody = sqlite3VdbeMakeLabel(pParse), lblMatch = sqlite3VdbeMakeLabel(pParse);
  codeSearchStart(pWInfo, pLevel, isReverse, regSearch);
  sqlite3VdbeAddOp2(v, OP_Integer, iTable, regTable);
  /* A pointer counts as NULL. */
  sqlite3VdbeAddOp2(v, OP_IsNull, regSearch, lblMatch);
  sqlite3VdbeAddOp2(v, isReverse ? OP_Last : OP_Rewind, iTable, pLevel->addrBrk);
  sqlite3VdbeGoto(v, lblBody);
  pLevel->op = OP_Goto;
  pLevel->p2 = sqlite3VdbeAddOp2(v, OP_IsNull, regSearch, lblMatch);
  sqlite3VdbeAddOp2(v, isReverse ? OP_Prev : OP_Next, iTable, pLevel->p2 + 6);
  sqlite3VdbeChangeP5(v, SQLITE_STMTSTATUS_FULLSCAN_STEP);
  sqlite3VdbeGoto(v, pLevel->addrBrk);
  sqlite3VdbeResolveLabel(v, lblMatch);
  sqlite3VdbeAddFunctionCall(pParse, 0, regSearch, regRowid, 2, &takeMatchFunction, 0);
  sqlite3VdbeAddOp2(v, OP_IsNull, regRowid, pLevel->addrBrk);
  sqlite3VdbeAddOp3(v, OP_SeekRowid, iTable, pLevel->p2, regRowid);
  sqlite3VdbeResolveLabel(v, lblBody);
  assert( sqlite3VdbeCurrentAddr(v)==pLevel->p2 + 6 || pParse->db->mallocFailed );
}

/* Returns the program of pContext if it has waited for a page since its last lookahead, and otherwise 0. */
Vdbe *tenure_find_cold_program(sqlite3_context *pContext){
  const u8 *pFlag = pContext->pVdbe->db->pLookaheadFlag;
  return pFlag && *pFlag ? pContext->pVdbe : 0;
}

/* ---- The index's cursor, for the two functions of a search. These return SQLITE_DONE if they find no entry. ---- */

static int readIndexEntry(VdbeCursor *pC, IndexEntry *pOut){
  BtCursor *pCur = pC->uc.pCursor;
  /* The fetch needs the cell that this call parses. */
  u32 nRecord = sqlite3BtreePayloadSize(pCur), termType, rowidType;
  const u8 *aRecord = sqlite3BtreePayloadFetch(pCur, &nRecord);
  Mem rowid = {0};
  /* Each size and type of a valid entry takes one byte. */
  if( nRecord<3 || aRecord[0]!=3 ) return SQLITE_CORRUPT_INDEX;
  termType = aRecord[1];
  rowidType = aRecord[2];
  if( termType<12 || termType>=128 || rowidType==0 || rowidType==7 || rowidType>9 ) return SQLITE_CORRUPT_INDEX;
  pOut->pTerm = &aRecord[3];
  pOut->nTerm = sqlite3VdbeSerialTypeLen(termType);
  if( 3 + pOut->nTerm + sqlite3VdbeSerialTypeLen(rowidType)>nRecord ) return SQLITE_CORRUPT_INDEX;
  sqlite3VdbeSerialGet(pOut->pTerm + pOut->nTerm, rowidType, &rowid);
  pOut->iRowid = rowid.u.i;
  pC->aCount[COUNT_ROWS]++;
  return SQLITE_OK;
}

/* Follows tenure_seek_entry(). *pEntry is valid until the cursor moves. */
int tenure_step_entry(sqlite3_context *pContext, int iCursor, int isReverse, IndexEntry *pEntry){
  VdbeCursor *pC = pContext->pVdbe->apCsr[iCursor];
  int rc = isReverse ? sqlite3BtreePrevious(pC->uc.pCursor, 0) : sqlite3BtreeNext(pC->uc.pCursor, 0);
  return rc ? rc : readIndexEntry(pC, pEntry);
}

/* Replaces *pEntry with the first entry from there on. With staysInTerm, an entry of another term counts as no read,
** and may be missed. */
int tenure_seek_entry(sqlite3_context *pContext, int iCursor, int isReverse, int staysInTerm, IndexEntry *pEntry){
  VdbeCursor *pC = pContext->pVdbe->apCsr[iCursor];
  BtCursor *pCur = pC->uc.pCursor;
  Mem aField[2] = {
    {.flags = MEM_Blob|MEM_Static, .z = (char*)pEntry->pTerm, .n = pEntry->nTerm},
    {.flags = MEM_Int, .u.i = pEntry->iRowid}
  };
  UnpackedRecord key = {.pKeyInfo = pC->pKeyInfo, .aMem = aField, .nField = 2, .default_rc = isReverse ? -1 : 1};
  int iOrder, rc;
  pCur->hints = staysInTerm ? BTREE_SEEK_TERM : 0;
  rc = sqlite3BtreeIndexMoveto(pCur, &key, &iOrder);
  if( rc ) return rc;
  if( isReverse ? iOrder>0 : iOrder<0 ) return tenure_step_entry(pContext, iCursor, isReverse, pEntry);
  return sqlite3BtreeEof(pCur) ? SQLITE_DONE : readIndexEntry(pC, pEntry);
}
