/* Gives the planner the engine's estimates. `src/sqlite/estimates.rs` has the other side. */

#define NO_ESTIMATE (-1)
/* A smaller table costs as much to scan as one of this size, 1000 rows. It may have grown since its sample, and a scan
** also conflicts with more transactions than a lookup. */
#define MIN_SCANNED_SIZE 99
#define MAX_ESTIMATED_FIELD_COUNT 4
#define MAX_ESTIMATED_LIST_LENGTH 16

enum { QUESTION_AVERAGE, QUESTION_EQUAL, QUESTION_RANGE, QUESTION_LIMIT, QUESTION_CLUSTERING, QUESTION_ASSUMPTION };
enum { OPERAND_UNKNOWN, OPERAND_VALUE, OPERAND_PARAMETER, OPERAND_CALL };

typedef struct EstimateField {
  Expr *pExpr;            /* 0 is NULL, or no upper bound */
  const char *zCollation;
  char affinity;
  _Bool isDescending;
  _Bool isInclusive;
} EstimateField;

typedef struct EstimateRequest {
  const char *zTable;
  const char *zIndex;     /* Without it and zColumn, the subject is the table's own tree */
  const char *zColumn;
  Pgno iRoot;
  int eQuestion;
  int nField;
  EstimateField aField[MAX_ESTIMATED_FIELD_COUNT];
} EstimateRequest;

typedef struct OperandDescription {
  sqlite3_value *pValue;  /* The caller frees it */
  const char *zFunction;
  int iParameter;
  int nArgument;
  Expr *pCall;
} OperandDescription;

LogEst tenure_estimate(const void *pEstimator, sqlite3 *db, const EstimateRequest *pRequest);

int tenure_describe_operand(sqlite3 *db, Expr *pExpr, char affinity, OperandDescription *pOut){
  pExpr = sqlite3ExprSkipCollateAndLikely(pExpr);
  if( pExpr->op==TK_COLUMN && ExprHasProperty(pExpr, EP_FixedCol) ) pExpr = sqlite3ExprSkipCollateAndLikely(pExpr->pLeft);
  while( pExpr->op==TK_CAST || pExpr->op==TK_UPLUS ) pExpr = sqlite3ExprSkipCollateAndLikely(pExpr->pLeft);
  if( pExpr->op==TK_VARIABLE ){
    pOut->iParameter = pExpr->iColumn - 1;
    return OPERAND_PARAMETER;
  }else if( pExpr->op==TK_FUNCTION ){
    pOut->zFunction = pExpr->u.zToken;
    pOut->nArgument = pExpr->x.pList ? pExpr->x.pList->nExpr : 0;
    pOut->pCall = pExpr;
    return OPERAND_CALL;
  }else if( pExpr->op==TK_REGISTER ){
    return OPERAND_UNKNOWN;
  }
  sqlite3ValueFromExpr(db, pExpr, ENC(db), affinity ? affinity : SQLITE_AFF_BLOB, &pOut->pValue);
  return pOut->pValue ? OPERAND_VALUE : OPERAND_UNKNOWN;
}

Expr *tenure_get_argument(Expr *pCall, int iArgument){
  return pCall->x.pList->a[iArgument].pExpr;
}

/* Returns the previous estimator of the statements that db compiles. */
const void *tenure_set_estimator(sqlite3 *db, const void *pEstimator){
  const void *pPrevious = db->pEstimator;
  db->pEstimator = pEstimator;
  return pPrevious;
}

/* Applies if SQLite compiles the statement again. */
void tenure_set_statement_estimator(sqlite3_stmt *pStmt, const void *pEstimator){
  ((Vdbe*)pStmt)->pEstimator = pEstimator;
}

static LogEst askEstimator(Parse *pParse, const EstimateRequest *pRequest){
  Vdbe *pReprepare = sqlite3ParseToplevel(pParse)->pReprepare;
  const void *pEstimator = pReprepare ? pReprepare->pEstimator : pParse->db->pEstimator;
  return pEstimator ? tenure_estimate(pEstimator, pParse->db, pRequest) : NO_ESTIMATE;
}

static int canSampleTable(sqlite3 *db, Table *pTab){
  return IsOrdinaryTable(pTab) && pTab->pSchema==db->aDb[0].pSchema && pTab->tnum>1
      && (pTab->tabFlags & (TF_Shadow|TF_Ephemeral))==0 && sqlite3StrNICmp(pTab->zName, "sqlite_", 7)!=0;
}

static EstimateRequest createRequest(Table *pTab, Index *pIdx, int eQuestion, int nField){
  EstimateRequest request = {pTab->zName, pIdx ? pIdx->zName : 0, 0, pTab->tnum, eQuestion, nField};
  return request;
}

/* iColumn is negative for the rowid. Both fields of the result have the column's order. */
static EstimateRequest createColumnRequest(Table *pTab, int iColumn, int eQuestion){
  EstimateRequest request = createRequest(pTab, 0, eQuestion, eQuestion==QUESTION_RANGE ? 2 : 1);
  request.aField[0].affinity = sqlite3TableColumnAffinity(pTab, iColumn);
  if( iColumn>=0 && iColumn!=pTab->iPKey ){
    request.zColumn = pTab->aCol[iColumn].zCnName;
    request.aField[0].zCollation = sqlite3ColumnColl(&pTab->aCol[iColumn]);
  }
  request.aField[1] = request.aField[0];
  return request;
}

/* ---- The sizes of tables and indexes ---- */

typedef struct SavedIndex {
  Index *pIdx;
  int nSample;
  u8 hasStat1;
} SavedIndex;

/* What the schema has, from an earlier release's ANALYZE or by default. */
typedef struct SavedEstimates {
  Table *pTab;
  LogEst nRow;
  u32 statFlags;
  int nIndex;
  LogEst *aRowLogEst;  /* Those of all indexes */
  SavedIndex aIndex[];
} SavedEstimates;

static void restoreEstimates(sqlite3 *db, void *pData){
  SavedEstimates *pSaved = pData;
  Table *pTab = pSaved->pTab;
  LogEst *aRowLogEst = pSaved->aRowLogEst;
  for(SavedIndex *p=pSaved->aIndex; p<pSaved->aIndex+pSaved->nIndex; p++){
    p->pIdx->nSample = p->nSample;
    p->pIdx->hasStat1 = p->hasStat1;
    memcpy(p->pIdx->aiRowLogEst, aRowLogEst, sizeof(LogEst)*(p->pIdx->nKeyCol+1));
    aRowLogEst += p->pIdx->nKeyCol+1;
  }
  pTab->nRowLogEst = pSaved->nRow;
  pTab->tabFlags = (pTab->tabFlags & ~(TF_HasStat1|TF_HasStat4|TF_Sampled)) | pSaved->statFlags;
  sqlite3DeleteTable(db, pTab);
  sqlite3DbFree(db, pSaved);
}

/* Makes the end of the compilation restore the estimates of pTab. Returns 0 without memory. */
static int saveEstimates(Parse *pParse, Table *pTab){
  int nIndex = 0, nEstimate = 0;
  for(Index *pIdx=pTab->pIndex; pIdx; pIdx=pIdx->pNext, nIndex++) nEstimate += pIdx->nKeyCol+1;
  SavedEstimates *pSaved = sqlite3DbMallocRawNN(pParse->db, sizeof(SavedEstimates) + sizeof(SavedIndex)*nIndex + sizeof(LogEst)*nEstimate);
  if( pSaved==0 ) return 0;
  LogEst *aRowLogEst = (LogEst*)&pSaved->aIndex[nIndex];
  *pSaved = (SavedEstimates){pTab, pTab->nRowLogEst, pTab->tabFlags & (TF_HasStat1|TF_HasStat4), 0, aRowLogEst};
  for(Index *pIdx=pTab->pIndex; pIdx; pIdx=pIdx->pNext){
    pSaved->aIndex[pSaved->nIndex++] = (SavedIndex){pIdx, pIdx->nSample, pIdx->hasStat1};
    memcpy(aRowLogEst, pIdx->aiRowLogEst, sizeof(LogEst)*(pIdx->nKeyCol+1));
    aRowLogEst += pIdx->nKeyCol+1;
  }
  pTab->nTabRef++;
  return sqlite3ParserAddCleanup(pParse, restoreEstimates, pSaved)!=0;
}

static void loadIndexEstimates(Parse *pParse, Index *pIdx){
  LogEst *a = pIdx->aiRowLogEst, nRow = pIdx->pTable->nRowLogEst;
  EstimateRequest request = createRequest(pIdx->pTable, pIdx, QUESTION_AVERAGE, 0);
  LogEst nEntry = askEstimator(pParse, &request);
  pIdx->nSample = 0;
  /* It enables skip-scans, and scans in place of the lookups of an IN. */
  pIdx->hasStat1 = nEntry!=NO_ESTIMATE && nRow>=MIN_SCANNED_SIZE;
  a[0] = pIdx->pPartIdxWhere==0 ? nRow : nEntry==NO_ESTIMATE ? MAX(nRow-10, 0) : MIN(nEntry, nRow);
  for(request.nField=1; request.nField<=pIdx->nKeyCol; request.nField++){
    int i = request.nField;
    LogEst nAverage = nEntry==NO_ESTIMATE ? a[i] : askEstimator(pParse, &request);
    /* Among keys that are distinct in the sample, a unique one is the safest, and then a longer one. */
    a[i] = MIN(a[i-1], MAX(nAverage, MAX(6-i, 1)));
  }
  if( IsUniqueIndex(pIdx) ) a[pIdx->nKeyCol] = 0;
}

static void tenureLoadEstimates(Parse *pParse, Table *pTab){
  if( (pTab->tabFlags & TF_Sampled) || !canSampleTable(pParse->db, pTab) ) return;
  EstimateRequest request = createRequest(pTab, 0, QUESTION_AVERAGE, 0);
  LogEst nRow = askEstimator(pParse, &request);
  if( nRow==NO_ESTIMATE || !saveEstimates(pParse, pTab) ) return;
  pTab->nRowLogEst = MAX(nRow, 10);
  pTab->tabFlags &= ~(TF_HasStat1|TF_HasStat4);
  pTab->tabFlags |= TF_Sampled | (nRow>=MIN_SCANNED_SIZE ? TF_HasStat1 : 0);
  for(Index *pIdx=pTab->pIndex; pIdx; pIdx=pIdx->pNext){
    if( !pIdx->bInverted ) loadIndexEstimates(pParse, pIdx);
  }
}

static LogEst getScanPenalty(Table *pTab){
  return (pTab->tabFlags & TF_Sampled) ? MAX(MIN_SCANNED_SIZE - pTab->nRowLogEst, 0) : 0;
}

static int tenureEstimateLimit(Parse *pParse, Expr *pLimit, LogEst *pnRow){
  EstimateRequest request = {0, 0, 0, 0, QUESTION_LIMIT, 1, {{pLimit}}};
  *pnRow = askEstimator(pParse, &request);
  return *pnRow!=NO_ESTIMATE;
}

static int tenureEstimateClustering(Parse *pParse, Index *pIdx, int *pPercent){
  if( (pIdx->pTable->tabFlags & TF_Sampled)==0 || !HasRowid(pIdx->pTable) || pIdx->idxType==SQLITE_IDXTYPE_IPK ) return 0;
  EstimateRequest request = createRequest(pIdx->pTable, pIdx, QUESTION_CLUSTERING, 0);
  *pPercent = askEstimator(pParse, &request);
  return *pPercent>=0 && *pPercent<=100;
}

/* ---- Conditions ---- */

/* Returns the column that pExpr is, if its table has statistics. */
static Expr *findSampledColumn(Parse *pParse, Expr *pExpr){
  pExpr = sqlite3ExprSkipCollateAndLikely(pExpr);
  if( pExpr==0 || (pExpr->op!=TK_COLUMN && pExpr->op!=TK_AGG_COLUMN) || !ExprUseYTab(pExpr) || pExpr->y.pTab==0 ) return 0;
  if( ExprHasProperty(pExpr, EP_FixedCol) ) return 0;
  tenureLoadEstimates(pParse, pExpr->y.pTab);
  return (pExpr->y.pTab->tabFlags & TF_Sampled) ? pExpr : 0;
}

/* Converts a number of rows of pTab to their share. */
static int convertToShare(Table *pTab, LogEst nRow, LogEst *pShare){
  *pShare = MIN(nRow - pTab->nRowLogEst, 0);
  return nRow!=NO_ESTIMATE;
}

static int tenureEstimateDistinct(Parse *pParse, Expr *pExpr, LogEst *pnValue){
  Expr *pColumn = findSampledColumn(pParse, pExpr);
  if( pColumn==0 ) return 0;
  EstimateRequest request = createColumnRequest(pColumn->y.pTab, pColumn->iColumn, QUESTION_AVERAGE);
  if( !convertToShare(pColumn->y.pTab, askEstimator(pParse, &request), pnValue) ) return 0;
  *pnValue = -*pnValue;
  return 1;
}

/* pValue is 0 for NULL. */
static int estimateEquality(Parse *pParse, Expr *pColumn, Expr *pValue, LogEst *pShare){
  EstimateRequest request = createColumnRequest(pColumn->y.pTab, pColumn->iColumn, QUESTION_EQUAL);
  LogEst nValue, nOtherValue;
  request.aField[0].pExpr = pValue;
  if( convertToShare(pColumn->y.pTab, askEstimator(pParse, &request), pShare) ) return 1;
  if( pValue==0 || !tenureEstimateDistinct(pParse, pColumn, &nValue) ) return 0;
  *pShare = tenureEstimateDistinct(pParse, pValue, &nOtherValue) ? -MAX(nValue, nOtherValue) : -nValue;
  return 1;
}

/* Sets the bound that the comparison `column op pValue` gives. */
static void setBound(EstimateRequest *pRequest, int op, Expr *pValue){
  EstimateField *pField = &pRequest->aField[op==TK_LT || op==TK_LE];
  pField->isInclusive = op==TK_GE || op==TK_LE || sqlite3ExprIsVector(pValue);
  pField->pExpr = pValue->op==TK_VECTOR ? pValue->x.pList->a[0].pExpr : pValue;
}

static int isInequality(int op){
  return op==TK_LT || op==TK_LE || op==TK_GT || op==TK_GE;
}

/* Returns the column that the comparison pExpr has on either side. Sets the other side, and the operator with the column on its left. */
static Expr *splitComparison(Parse *pParse, Expr *pExpr, int *pOp, Expr **ppValue){
  Expr *pColumn = findSampledColumn(pParse, pExpr->pLeft);
  *pOp = pExpr->op;
  *ppValue = pExpr->pRight;
  if( pColumn ) return pColumn;
  if( isInequality(*pOp) ) *pOp = ((*pOp-TK_GT)^2)+TK_GT;
  *ppValue = pExpr->pLeft;
  return findSampledColumn(pParse, pExpr->pRight);
}

/* pOther is 0, or a further condition. Returns 2 if the result includes it, as the opposite bound of the same column. */
static int estimateInequality(Parse *pParse, Expr *pExpr, Expr *pOther, LogEst *pShare){
  Expr *pValue, *pOtherValue, *pOtherColumn;
  int op, otherOp, nBound = 1;
  Expr *pColumn = splitComparison(pParse, pExpr, &op, &pValue);
  if( pColumn==0 ) return 0;
  EstimateRequest request = createColumnRequest(pColumn->y.pTab, pColumn->iColumn, QUESTION_RANGE);
  setBound(&request, op, pValue);
  if( pOther ){
    if( !isInequality(pOther->op) || (pOtherColumn = splitComparison(pParse, pOther, &otherOp, &pOtherValue))==0 ) return 0;
    if( pOtherColumn->iTable!=pColumn->iTable || pOtherColumn->iColumn!=pColumn->iColumn ) return 0;
    if( (op==TK_LT || op==TK_LE)==(otherOp==TK_LT || otherOp==TK_LE) ) return 0;
    setBound(&request, otherOp, pOtherValue);
    nBound = 2;
  }
  return convertToShare(pColumn->y.pTab, askEstimator(pParse, &request), pShare) ? nBound : 0;
}

static LogEst complementShare(LogEst share){
  u64 nMillionth = share<-199 ? 0 : sqlite3LogEstToInt(share + 200);
  /* The sample may have missed the other rows. */
  return nMillionth>=(1<<20) ? -50 : sqlite3LogEst((1<<20) - nMillionth) - 200;
}

/* Estimates `pColumn op pValue`, the opposite of an equality with equalShare. A LogEst is too coarse to subtract a large share. */
static LogEst estimateOtherValues(Parse *pParse, Expr *pColumn, int op, Expr *pValue, LogEst equalShare){
  LogEst aShare[2];
  if( equalShare<-10 || op==TK_ISNOT ) return complementShare(equalShare);
  for(int i=0; i<2; i++){
    EstimateRequest request = createColumnRequest(pColumn->y.pTab, pColumn->iColumn, QUESTION_RANGE);
    if( op==TK_NE ) setBound(&request, i ? TK_GT : TK_LT, pValue);
    if( !convertToShare(pColumn->y.pTab, askEstimator(pParse, &request), &aShare[i]) ) return complementShare(equalShare);
    if( op==TK_NOTNULL ) return aShare[0];
  }
  return MIN(sqlite3LogEstAdd(aShare[0], aShare[1]), 0);
}

static int estimateMembership(Parse *pParse, Expr *pExpr, LogEst *pShare){
  Expr *pColumn = findSampledColumn(pParse, pExpr->pLeft);
  LogEst share;
  if( pColumn==0 || !ExprUseXList(pExpr) || pExpr->x.pList==0 || pExpr->x.pList->nExpr==0 ) return 0;
  ExprList *pList = pExpr->x.pList;
  if( pList->nExpr>MAX_ESTIMATED_LIST_LENGTH ){
    if( !tenureEstimateDistinct(pParse, pColumn, &share) ) return 0;
    *pShare = MIN(sqlite3LogEst(pList->nExpr) - share, 0);
    return 1;
  }
  for(int i=0; i<pList->nExpr; i++){
    if( !estimateEquality(pParse, pColumn, pList->a[i].pExpr, &share) ) return 0;
    *pShare = i==0 ? share : MIN(sqlite3LogEstAdd(*pShare, share), 0);
  }
  return 1;
}

/* Estimates a column that is a condition by itself. */
static int estimateFlag(Parse *pParse, Expr *pColumn, LogEst *pShare){
  Expr one = {.op = TK_INTEGER, .flags = EP_IntValue, .u.iValue = 1};
  return estimateEquality(pParse, pColumn, &one, pShare);
}

static int tenureEstimateCondition(Parse *pParse, Expr *pExpr, LogEst *pShare){
  Expr *pColumn, *pValue;
  LogEst left = 0, right = 0;
  int op, isKnown;
  pExpr = sqlite3ExprSkipCollateAndLikely(pExpr);
  switch( pExpr->op ){
    case TK_AND:
      if( isInequality(pExpr->pLeft->op) && estimateInequality(pParse, pExpr->pLeft, pExpr->pRight, pShare) ) return 1;
      isKnown = tenureEstimateCondition(pParse, pExpr->pLeft, &left) || (left = 0);
      isKnown |= tenureEstimateCondition(pParse, pExpr->pRight, &right) || (right = 0);
      *pShare = MAX(left + right, -400);
      return isKnown;
    case TK_OR:
      if( !tenureEstimateCondition(pParse, pExpr->pLeft, &left) || !tenureEstimateCondition(pParse, pExpr->pRight, &right) ) return 0;
      *pShare = MIN(sqlite3LogEstAdd(left, right), 0);
      return 1;
    case TK_NOT:
      if( !tenureEstimateCondition(pParse, pExpr->pLeft, &left) ) return 0;
      *pShare = complementShare(left);
      return 1;
    case TK_EQ: case TK_IS: case TK_NE: case TK_ISNOT: case TK_ISNULL: case TK_NOTNULL:
      if( (pColumn = splitComparison(pParse, pExpr, &op, &pValue))==0 || !estimateEquality(pParse, pColumn, pValue, &left) ) return 0;
      *pShare = op==TK_EQ || op==TK_IS || op==TK_ISNULL ? left : estimateOtherValues(pParse, pColumn, op, pValue, left);
      return 1;
    case TK_LT: case TK_LE: case TK_GT: case TK_GE:
      return estimateInequality(pParse, pExpr, 0, pShare);
    case TK_BETWEEN: {
      if( (pColumn = findSampledColumn(pParse, pExpr->pLeft))==0 ) return 0;
      EstimateRequest request = createColumnRequest(pColumn->y.pTab, pColumn->iColumn, QUESTION_RANGE);
      setBound(&request, TK_GE, pExpr->x.pList->a[0].pExpr);
      setBound(&request, TK_LE, pExpr->x.pList->a[1].pExpr);
      return convertToShare(pColumn->y.pTab, askEstimator(pParse, &request), pShare);
    }
    case TK_IN:
      return estimateMembership(pParse, pExpr, pShare);
    case TK_FUNCTION:
      /* A guess, as for any other range. The translator adds the range of a pattern's prefix. */
      *pShare = -20;
      return sqlite3StrICmp(pExpr->u.zToken, "glob")==0 && findSampledColumn(pParse, pExpr->x.pList->a[1].pExpr)!=0;
    case TK_COLUMN:
      return (pColumn = findSampledColumn(pParse, pExpr))!=0 && estimateFlag(pParse, pColumn, pShare);
    default:
      return 0;
  }
}

/* Returns whether pTerm->sampledShare is known. The first of two opposite bounds gets the share of both. */
static int estimateTerm(WhereClause *pWC, WhereTerm *pTerm){
  Parse *pParse = pWC->pWInfo->pParse;
  if( pTerm->isEstimated ) return pTerm->hasSampledShare;
  pTerm->isEstimated = 1;
  if( isInequality(pTerm->pExpr->op) && pWC->nBase<=64 ){
    for(WhereTerm *pOther=pWC->a; pOther<pWC->a+pWC->nBase; pOther++){
      if( pOther->isEstimated || (pOther->wtFlags & TERM_VIRTUAL) || pOther->prereqAll!=pTerm->prereqAll ) continue;
      if( estimateInequality(pParse, pTerm->pExpr, pOther->pExpr, &pTerm->sampledShare) ){
        pOther->sampledShare = 0;
        pOther->isEstimated = pOther->hasSampledShare = 1;
        return pTerm->hasSampledShare = 1;
      }
    }
  }
  return pTerm->hasSampledShare = tenureEstimateCondition(pParse, pTerm->pExpr, &pTerm->sampledShare)!=0;
}

/* ---- Loops on an index ---- */

static EstimateField describeIndexField(sqlite3 *db, Index *pIdx, int iField){
  EstimateField field = {0, pIdx->azColl[iField], sqlite3IndexColumnAffinity(db, pIdx, iField), pIdx->aSortOrder[iField]!=0};
  return field;
}

/* Returns the rows of the range that pLoop has after its equalities, which select nPrefixRow. */
static LogEst estimateLoopRange(Parse *pParse, WhereLoop *pLoop, WhereTerm *pLower, WhereTerm *pUpper, LogEst nPrefixRow){
  Index *pIdx = pLoop->u.btree.pIndex;
  int nEq = pLoop->u.btree.nEq, iColumn = pIdx->aiColumn[nEq];
  EstimateRequest request = createRequest(pIdx->pTable, pIdx, QUESTION_RANGE, 2);
  LogEst share;
  if( nEq==0 && pIdx->idxType!=SQLITE_IDXTYPE_IPK ){
    request.aField[0] = request.aField[1] = describeIndexField(pParse->db, pIdx, 0);
  }else if( iColumn!=XN_EXPR ){
    request = createColumnRequest(pIdx->pTable, iColumn, QUESTION_RANGE);
  }else{
    return NO_ESTIMATE;
  }
  if( pLower ) setBound(&request, (pLower->eOperator & WO_GE) ? TK_GE : TK_GT, pLower->pExpr->pRight);
  if( pUpper ) setBound(&request, (pUpper->eOperator & WO_LE) ? TK_LE : TK_LT, pUpper->pExpr->pRight);
  LogEst nRow = askEstimator(pParse, &request);
  if( nRow==NO_ESTIMATE ) return NO_ESTIMATE;
  if( nEq>0 && convertToShare(pIdx->pTable, nRow, &share) ) nRow = nPrefixRow + share;
  /* As in whereRangeScanEst(), each bound lowers the estimate. */
  return MAX(MIN(MAX(nRow, 10), nPrefixRow) - (pLower!=0) - (pUpper!=0), 0);
}

/* Returns the rows of one search for the equalities of pLoop. If the last is an IN, that is the average of its values. */
static LogEst estimateLoopEqualities(Parse *pParse, WhereLoop *pLoop){
  Index *pIdx = pLoop->u.btree.pIndex;
  int nEq = pLoop->u.btree.nEq;
  EstimateRequest request = createRequest(pIdx->pTable, pIdx, QUESTION_EQUAL, nEq);
  LogEst nRow, nTotalRow = 0;
  if( pIdx->idxType==SQLITE_IDXTYPE_IPK || pLoop->nSkip || nEq>MIN(pIdx->nKeyCol, MAX_ESTIMATED_FIELD_COUNT) ) return NO_ESTIMATE;
  if( pLoop->wsFlags & WHERE_ONEROW ) return NO_ESTIMATE;
  for(int i=0; i<nEq; i++){
    if( (pLoop->aLTerm[i]->eOperator & WO_IN) && i<nEq-1 ) return NO_ESTIMATE;
    request.aField[i] = describeIndexField(pParse->db, pIdx, i);
    request.aField[i].pExpr = pLoop->aLTerm[i]->pExpr->pRight;
  }
  Expr *pLast = pLoop->aLTerm[nEq-1]->pExpr;
  if( (pLoop->aLTerm[nEq-1]->eOperator & WO_IN)==0 ) return askEstimator(pParse, &request);
  if( !ExprUseXList(pLast) || pLast->x.pList->nExpr>MAX_ESTIMATED_LIST_LENGTH ) return NO_ESTIMATE;
  for(int i=0; i<pLast->x.pList->nExpr; i++){
    request.aField[nEq-1].pExpr = pLast->x.pList->a[i].pExpr;
    if( (nRow = askEstimator(pParse, &request))==NO_ESTIMATE ) return NO_ESTIMATE;
    nTotalRow = i==0 ? nRow : sqlite3LogEstAdd(nTotalRow, nRow);
  }
  return MAX(nTotalRow - sqlite3LogEst(pLast->x.pList->nExpr), 0);
}

/* Replaces the estimate for the last term of pLoop. The terms before it select nPrefixRow. */
static void estimateLoop(Parse *pParse, WhereLoop *pLoop, WhereTerm *pLower, WhereTerm *pUpper, LogEst nPrefixRow){
  Index *pIdx = pLoop->u.btree.pIndex;
  LogEst nRow;
  if( (pIdx->pTable->tabFlags & TF_Sampled)==0 || pLoop->aLTerm[pLoop->nLTerm-1]->truthProb<=0 ) return;
  if( pLoop->wsFlags & WHERE_COLUMN_RANGE ){
    nRow = estimateLoopRange(pParse, pLoop, pLower, pUpper, nPrefixRow);
  }else if( (nRow = estimateLoopEqualities(pParse, pLoop))!=NO_ESTIMATE ){
    nRow = MIN(MAX(nRow, MIN(pIdx->aiRowLogEst[pLoop->u.btree.nEq], 5)), nPrefixRow);
  }
  if( nRow!=NO_ESTIMATE ) pLoop->nOut = nRow;
}

/* ---- What sampling needs of the schema ---- */

typedef struct TreeLayout {
  const char *zName;
  Pgno iRoot;
  int nField;               /* The columns of a table, or the key's of an index */
  const char **azCollation;
  const u8 *aSortOrder;
  int iLeadingColumn;       /* -1 unless the index has the order and the rows of a column */
} TreeLayout;

typedef struct ColumnLayout {
  const char *zName;
  const char *zCollation;
  int iField;               /* -1 if a record lacks it */
} ColumnLayout;

/* Finds a table by zName, or else by the root of any of its trees. Returns 0 unless it can be sampled. */
Table *tenure_find_sampled_table(sqlite3 *db, const char *zName, Pgno iRoot){
  Hash *pTables = &db->aDb[0].pSchema->tblHash;
  Table *pTab = zName ? sqlite3HashFind(pTables, zName) : 0;
  for(HashElem *pElem=zName ? 0 : sqliteHashFirst(pTables); pElem && pTab==0; pElem=sqliteHashNext(pElem)){
    Table *pCandidate = sqliteHashData(pElem);
    Index *pIdx = pCandidate->pIndex;
    while( pIdx && pIdx->tnum!=iRoot ) pIdx = pIdx->pNext;
    if( pIdx || pCandidate->tnum==iRoot ) pTab = pCandidate;
  }
  return pTab && canSampleTable(db, pTab) ? pTab : 0;
}

/* Describes the table if iIndex is -1. Returns false if it has no further index. */
_Bool tenure_describe_sampled_tree(Table *pTab, int iIndex, TreeLayout *pOut){
  Index *pIdx = pTab->pIndex;
  *pOut = (TreeLayout){pTab->zName, pTab->tnum, pTab->nCol, 0, 0, -1};
  if( iIndex<0 ) return 1;
  while( pIdx && iIndex-- ) pIdx = pIdx->pNext;
  if( pIdx==0 ) return 0;
  *pOut = (TreeLayout){pIdx->zName, pIdx->tnum, pIdx->nKeyCol, pIdx->azColl, pIdx->aSortOrder, -1};
  if( pIdx->aiColumn[0]>=0 && pIdx->pPartIdxWhere==0 && pIdx->aSortOrder[0]==0 ){
    const char *zCollation = sqlite3ColumnColl(&pTab->aCol[pIdx->aiColumn[0]]);
    if( sqlite3StrICmp(pIdx->azColl[0], zCollation ? zCollation : sqlite3StrBINARY)==0 ) pOut->iLeadingColumn = pIdx->aiColumn[0];
  }
  return 1;
}

void tenure_describe_sampled_column(Table *pTab, int iColumn, ColumnLayout *pOut){
  Column *pColumn = &pTab->aCol[iColumn];
  *pOut = (ColumnLayout){pColumn->zCnName, sqlite3ColumnColl(pColumn), -1};
  if( iColumn==pTab->iPKey || (pColumn->colFlags & COLFLAG_VIRTUAL) ) return;
  pOut->iField = HasRowid(pTab) ? sqlite3TableColumnToStorage(pTab, iColumn) : sqlite3TableColumnToIndex(sqlite3PrimaryKeyIndex(pTab), iColumn);
}
