/*
** Costs that SQLite's planner omits. All are in its unit, of which a row of a table scan takes 3.
** They depend on no setting of the node, since a cursor needs the same plan on the next writer.
*/

/* The following are LogEst values. */
#define ROWS_PER_PAGE 53          /* 40 */
#define CACHED_LOOKUP_COST 16     /* 3, SQLite's cost of every lookup of an index entry's row */
#define MAX_PAGE_COST 53          /* 40 */
#define HASHED_ROW_COST 13        /* 2.5 */
#define MAX_HASHED_GROUP_COUNT 175 /* 185,000, which is about what MAX_GROUP_TABLE_SIZE holds */
#define DEFAULT_DISTINCT_COUNT 76 /* 200 */
#define DEFAULT_LIMIT 66          /* 100 */
#define PATTERN_SHARE -40         /* 1/16 of the rows match a pattern */
#define CALL_SHARE -16            /* 1/3 satisfy another function */
#define LIMIT_MARGIN 20           /* 4 times as many rows, since the matching ones may not be spread evenly */
#define MAX_SOLVER_LOOP_COUNT 48  /* 28, at which wherePathSolver() caps the executions of a subquery */

/* Returns the number of executions that the row counts and costs of wherePathSolver() include. */
static LogEst getSolverLoopCount(const Parse *pParse){
  return MIN(pParse->nQueryLoop, MAX_SOLVER_LOOP_COUNT);
}

/* Returns the cost of fetching the row of each of nEntry consecutive entries of pIndex.
**
** A connection caches 64 pages. It copies any other from the writer's cache, which in turn may have to read it from a
** page server. The larger the table, the likelier both are. */
static LogEst estimateLookupCost(Parse *pParse, Index *pIndex, LogEst nEntry){
  LogEst nRow = pIndex->pTable->nRowLogEst, rCached = nEntry + CACHED_LOOKUP_COST;
  LogEst rPage = MIN(MAX_PAGE_COST, (nRow-73)/2), nPage = nEntry;
  int clusteredPercent = 0;
  if( !isOptimized(pParse, OPTIMIZE_LOOKUP_COSTS) || nRow-ROWS_PER_PAGE<60 ) return rCached;
  if( tenureEstimateClustering(pParse, pIndex, &clusteredPercent) && clusteredPercent>=90 ) nPage -= ROWS_PER_PAGE;
  /* The entries of one key are in the order of the table, and share pages if they outnumber them. */
  nPage -= MAX(0, pIndex->aiRowLogEst[pIndex->nKeyCol] - (nRow-ROWS_PER_PAGE));
  return sqlite3LogEstAdd(rCached, nPage + rPage);
}

/* Returns the share of the rows that satisfy pCondition, if that is a call in a join. SQLite assumes nearly all, unless
** it is a literal pattern, and the translator passes each pattern through a function. */
static LogEst estimateCallShare(WhereInfo *pWInfo, const Expr *pCondition){
  if( pCondition->op!=TK_FUNCTION || pWInfo->pTabList->nSrc<2 || !isOptimized(pWInfo->pParse, OPTIMIZE_LOOKUP_COSTS) ) return 0;
  if( !ExprHasProperty(pCondition, EP_InfixFunc) ) return CALL_SHARE;
  return pCondition->x.pList->a[0].pExpr->op==TK_STRING ? 0 : PATTERN_SHARE;
}

/* SQLite assumes a million rows for a VALUES clause that its parser has already compiled. */
static void estimateValuesClauses(WhereInfo *pWInfo){
  if( !isOptimized(pWInfo->pParse, OPTIMIZE_LOOKUP_COSTS) ) return;
  for(int i=0; i<pWInfo->pTabList->nSrc; i++){
    SrcItem *pItem = &pWInfo->pTabList->a[i];
    if( !pItem->fg.isSubquery || pItem->fg.isTabFunc || pItem->fg.isIndexedBy || pItem->u1.nRow<2 ) continue;
    if( pItem->pSTab->tabFlags & TF_Ephemeral ) pItem->pSTab->nRowLogEst = sqlite3LogEst(pItem->u1.nRow);
  }
}

/* Returns 0 if the number of distinct values of pKey is unknown. */
static int estimateDistinctCount(Parse *pParse, Expr *pKey, LogEst *pnValue){
  pKey = sqlite3ExprSkipCollateAndLikely(pKey);
  if( (pKey->op!=TK_COLUMN && pKey->op!=TK_AGG_COLUMN) || pKey->y.pTab==0 ) return 0;
  Table *pTab = pKey->y.pTab;
  tenureLoadEstimates(pParse, pTab);
  if( pKey->iColumn>=0 && tenureEstimateDistinct(pParse, pKey, pnValue) ) return 1;
  *pnValue = pTab->nRowLogEst;
  for(Index *pIndex=pTab->pIndex; pIndex && pKey->iColumn>=0; pIndex=pIndex->pNext){
    if( pIndex->aiColumn[0]==pKey->iColumn && pIndex->pPartIdxWhere==0 ){
      *pnValue -= pIndex->aiRowLogEst[1];
      return 1;
    }
  }
  return pKey->iColumn<0;
}

static LogEst estimateGroupCount(Parse *pParse, const ExprList *pKeys, LogEst nRow){
  int nGroup = 0;
  for(int i=0; i<pKeys->nExpr && nGroup<nRow; i++){
    LogEst nValue;
    nGroup += estimateDistinctCount(pParse, pKeys->a[i].pExpr, &nValue) ? nValue : DEFAULT_DISTINCT_COUNT;
  }
  return MAX(0, MIN(nGroup, nRow));
}

static LogEst estimateGroupsOfPlan(WhereInfo *pWInfo, const ExprList *pKeys){
  return estimateGroupCount(pWInfo->pParse, pKeys, pWInfo->nRowOut - getSolverLoopCount(pWInfo->pParse));
}

/* Returns 0 unless the groups of nRow rows fit a hash table. */
static int estimateHashingCost(WhereInfo *pWInfo, LogEst nRow, LogEst *prCost){
  if( (pWInfo->wctrlFlags & WHERE_HASHED_GROUPS)==0 ) return 0;
  LogEst nGroup = estimateGroupCount(pWInfo->pParse, pWInfo->pOrderBy, nRow);
  *prCost = sqlite3LogEstAdd(nRow + HASHED_ROW_COST, nGroup + 10 + estLog(nGroup));
  return nGroup<=MAX_HASHED_GROUP_COUNT;
}

/* Returns 0 unless the query stops after a number of rows or groups, if they come in the order that it asks for. */
static int estimateRequestedRows(WhereInfo *pWInfo, LogEst *pnRow){
  const Select *pSelect = pWInfo->pSelect;
  LogEst nOffset;
  *pnRow = 0;
  if( pWInfo->wctrlFlags & (WHERE_ORDERBY_MIN|WHERE_ORDERBY_MAX) ) return 1;
  if( pSelect==0 || pSelect->pLimit==0 || pSelect->pWin || pSelect->pHaving ) return 0;
  if( pSelect->selFlags & SF_Aggregate ){
    if( pSelect->pGroupBy==0 || (pSelect->pOrderBy && (pWInfo->wctrlFlags & WHERE_SORTBYGROUP)==0) ) return 0;
  }
  /* The translator writes a limit of -1 before an offset. */
  if( pSelect->pLimit->pLeft->op==TK_UMINUS ) return 0;
  if( !tenureEstimateLimit(pWInfo->pParse, pSelect->pLimit->pLeft, pnRow) ) *pnRow = DEFAULT_LIMIT;
  if( pSelect->pLimit->pRight ){
    if( !tenureEstimateLimit(pWInfo->pParse, pSelect->pLimit->pRight, &nOffset) ) nOffset = DEFAULT_LIMIT;
    *pnRow = sqlite3LogEstAdd(*pnRow, nOffset);
  }
  return 1;
}

/* Returns the share of its work that a plan without a sort does before it reaches the limit. pWInfo has a solution.
** The default estimates of a table without statistics would justify scanning all of it for a few rows. */
static LogEst estimateReadFraction(WhereInfo *pWInfo){
  Parse *pParse = pWInfo->pParse;
  LogEst nRequested, nRow = pWInfo->nRowOut - getSolverLoopCount(pParse);
  if( !isOptimized(pParse, OPTIMIZE_LIMITED_PLANS) || !estimateRequestedRows(pWInfo, &nRequested) ) return 0;
  for(int i=0; i<pWInfo->nLevel; i++){
    const Table *pTab = pWInfo->pTabList->a[i].pSTab;
    if( IsOrdinaryTable(pTab) && (pTab->tabFlags & (TF_Ephemeral|TF_HasStat1|TF_Sampled))==0 ) return 0;
  }
  if( pWInfo->wctrlFlags & WHERE_GROUPBY ) nRow = estimateGroupsOfPlan(pWInfo, pWInfo->pSelect->pGroupBy);
  return MIN(0, nRequested + LIMIT_MARGIN - nRow);
}

/* Returns the part of pWInfo->rReadFraction that a plan gains if it satisfies nSorted terms of the order.
** nSorted is negative if that depends on the loops that are not chosen yet. */
static LogEst getFractionOfOrder(const WhereInfo *pWInfo, int nSorted){
  if( pWInfo->pOrderBy==0 || nSorted<0 || nSorted==pWInfo->pOrderBy->nExpr ) return pWInfo->rReadFraction;
  /* A partial sort reads all rows that tie with the last one. */
  return nSorted==0 || (pWInfo->wctrlFlags & (WHERE_GROUPBY|WHERE_DISTINCTBY)) ? 0 : pWInfo->rReadFraction/2;
}

static int findOuterColumn(Walker *pWalker, Expr *pExpr){
  if( pExpr->op!=TK_COLUMN && pExpr->op!=TK_AGG_COLUMN ) return WRC_Continue;
  for(int i=0; i<pWalker->u.pSrcList->nSrc; i++){
    if( pWalker->u.pSrcList->a[i].iCursor==pExpr->iTable ) return WRC_Continue;
  }
  return WRC_Abort;
}

static int readsOuterQuery(WhereInfo *pWInfo, Expr *pExpr){
  return sqlite3WalkExpr(&(Walker){.xExprCallback = findOuterColumn, .u.pSrcList = pWInfo->pTabList}, pExpr);
}

/* The subqueries of a RETURNING clause run between the statement's writes. */
static int hasCorrelatedKey(WhereInfo *pWInfo, const WhereTerm *pTerm){
  return isOptimized(pWInfo->pParse, OPTIMIZE_CORRELATED_INDEXES) && pWInfo->pParse->pTriggerTab==0
      && readsOuterQuery(pWInfo, pTerm->pExpr->pRight);
}

/* Completes the loop pNew, whose automatic index has the key of pTerm. */
static void estimateAutomaticIndex(WhereInfo *pWInfo, WhereLoop *pNew, const WhereTerm *pTerm, LogEst nRow){
  LogEst nValue;
  if( hasCorrelatedKey(pWInfo, pTerm) ) pNew->wsFlags |= WHERE_CORRELATED_KEY;
  if( !isOptimized(pWInfo->pParse, OPTIMIZE_LOOKUP_COSTS) ) return;
  if( pTerm->prereqRight || (pNew->wsFlags & WHERE_CORRELATED_KEY) ) pNew->wsFlags |= WHERE_JOIN_KEY;
  if( estimateDistinctCount(pWInfo->pParse, pTerm->pExpr->pLeft, &nValue) ){
    pNew->nOut = MAX(0, nRow - nValue);
    pNew->rRun = sqlite3LogEstAdd(estLog(nRow), pNew->nOut);
  }
}

/* All executions of a correlated subquery share its automatic index. */
static LogEst getSetupCost(const Parse *pParse, const WhereLoop *pLoop){
  if( (pLoop->wsFlags & WHERE_CORRELATED_KEY)==0 ) return pLoop->rSetup;
  return MAX(1, pLoop->rSetup - (pParse->nQueryLoop - getSolverLoopCount(pParse)));
}

/* rCost is that of all rows of the first nLoop loops of pPath, followed by pLast. */
static LogEst scaleCostToLimit(WhereInfo *pWInfo, const WherePath *pPath, int nLoop, WhereLoop *pLast, int nSorted, LogEst rCost){
  rCost += getFractionOfOrder(pWInfo, nSorted);
  for(int i=0; i<=nLoop; i++){
    const WhereLoop *pLoop = i<nLoop ? pPath->aLoop[i] : pLast;
    if( pLoop->rSetup ) rCost = sqlite3LogEstAdd(rCost, getSetupCost(pWInfo->pParse, pLoop));
  }
  return rCost;
}
