/* Simplifies conditions for the values of one execution's parameters. Unlike an estimate, an assumption makes the plan
** wrong for other values, so the engine runs it only for those that give the same answers. */

/* `Assumption` in Rust has the same numbers. */
enum { TRUTH_UNKNOWN = NO_ESTIMATE, TRUTH_FALSE, TRUTH_TRUE, TRUTH_NULL };

#define MAX_ASSUMPTION_DEPTH 32

static int negateTruth(int truth){
  return truth==TRUTH_FALSE ? TRUTH_TRUE : truth==TRUTH_TRUE ? TRUTH_FALSE : truth;
}

/* Returns the value of `pParameter = pLiteral`, or of `pParameter IS NULL` if pLiteral is 0. */
static int askAssumption(Parse *pParse, const Expr *pParameter, const Expr *pLiteral){
  EstimateRequest request = {0, 0, 0, 0, QUESTION_ASSUMPTION, 2, {{(Expr*)pParameter}, {(Expr*)pLiteral}}};
  if( pParameter->op!=TK_VARIABLE ) return TRUTH_UNKNOWN;
  if( pLiteral && pLiteral->op!=TK_INTEGER && pLiteral->op!=TK_STRING ) return TRUTH_UNKNOWN;
  int truth = askEstimator(pParse, &request);
  return truth>TRUTH_NULL ? TRUTH_UNKNOWN : truth;
}

static int tenureIsAssumedValue(const Parse *pParse, const Expr *pParameter, const Expr *pLiteral){
  return askAssumption((Parse*)pParse, pParameter, pLiteral)==TRUTH_TRUE;
}

/* Asks about all operands, so that the generic plan has the questions of each variant. */
static int evaluateCondition(Parse *pParse, Expr *pExpr, int iDepth){
  Expr zero = {.op = TK_INTEGER, .flags = EP_IntValue};
  int left, right, decisive = pExpr->op==TK_OR ? TRUTH_TRUE : TRUTH_FALSE;
  if( iDepth==MAX_ASSUMPTION_DEPTH ) return TRUTH_UNKNOWN;
  switch( pExpr->op ){
    case TK_VARIABLE:
      return negateTruth(askAssumption(pParse, pExpr, &zero));
    case TK_ISNULL: case TK_NOTNULL:
      left = askAssumption(pParse, sqlite3ExprSkipCollate(pExpr->pLeft), 0);
      return pExpr->op==TK_ISNULL ? left : negateTruth(left);
    case TK_EQ: case TK_NE:
      left = pExpr->pLeft->op==TK_VARIABLE ? askAssumption(pParse, pExpr->pLeft, pExpr->pRight) : askAssumption(pParse, pExpr->pRight, pExpr->pLeft);
      return pExpr->op==TK_EQ ? left : negateTruth(left);
    case TK_NOT:
      return negateTruth(evaluateCondition(pParse, pExpr->pLeft, iDepth+1));
    case TK_AND: case TK_OR:
      left = evaluateCondition(pParse, pExpr->pLeft, iDepth+1);
      right = evaluateCondition(pParse, pExpr->pRight, iDepth+1);
      if( left==decisive || right==decisive ) return decisive;
      if( left==TRUTH_UNKNOWN || right==TRUTH_UNKNOWN ) return TRUTH_UNKNOWN;
      return left==TRUTH_NULL ? left : right;
    default:
      return TRUTH_UNKNOWN;
  }
}

/* Returns the branch of a CASE without a subject that the parameters select, or else pCase. */
static Expr *chooseBranch(Parse *pParse, Expr *pCase){
  ExprList *pList = pCase->x.pList;
  Expr *pResult = 0;
  for(int i=0; i+1<pList->nExpr; i+=2){
    int truth = evaluateCondition(pParse, pList->a[i].pExpr, 0);
    if( pResult==0 ) pResult = truth==TRUTH_TRUE ? pList->a[i+1].pExpr : truth==TRUTH_UNKNOWN ? pCase : 0;
  }
  return pResult ? pResult : pList->nExpr%2 ? pList->a[pList->nExpr-1].pExpr : pCase;
}

/* Returns whether pExpr is pIndexed but for parameters in the positions of literals. Clears *pAreEqual if one may differ. */
static int matchIndexedCall(Parse *pParse, Expr *pExpr, Expr *pIndexed, int iCursor, int *pAreEqual){
  if( pExpr->op==TK_VARIABLE && (pIndexed->op==TK_STRING || pIndexed->op==TK_INTEGER) ){
    if( pAreEqual && !tenureIsAssumedValue(pParse, pExpr, pIndexed) ) *pAreEqual = 0;
    return 1;
  }
  if( pExpr->op!=TK_FUNCTION || pIndexed->op!=TK_FUNCTION || pExpr->x.pList==0 || pIndexed->x.pList==0 ){
    return sqlite3ExprCompare(0, pExpr, pIndexed, iCursor)==0;
  }
  if( sqlite3StrICmp(pExpr->u.zToken, pIndexed->u.zToken) || pExpr->x.pList->nExpr!=pIndexed->x.pList->nExpr ) return 0;
  for(int i=0; i<pExpr->x.pList->nExpr; i++){
    if( !matchIndexedCall(pParse, pExpr->x.pList->a[i].pExpr, pIndexed->x.pList->a[i].pExpr, iCursor, pAreEqual) ) return 0;
  }
  return 1;
}

/* Follows a match of matchIndexedCall() with equal values. */
static void copyLiterals(Parse *pParse, Expr *pCall, Expr *pIndexed){
  for(int i=0; pCall->op==TK_FUNCTION && pCall->x.pList && i<pCall->x.pList->nExpr; i++){
    Expr **ppArgument = &pCall->x.pList->a[i].pExpr, *pOther = pIndexed->x.pList->a[i].pExpr, *pLiteral;
    if( (*ppArgument)->op!=TK_VARIABLE ){
      if( pOther->op==TK_FUNCTION ) copyLiterals(pParse, *ppArgument, pOther);
    }else if( (pLiteral = sqlite3ExprDup(pParse->db, pOther, 0))!=0 ){
      sqlite3ExprDeferredDelete(pParse, *ppArgument);
      *ppArgument = pLiteral;
    }
  }
}

/* Gives pOperand the literals of an index's expression, if its parameters have those values. */
static void bindIndexedCall(WhereInfo *pWInfo, Expr *pOperand){
  pOperand = sqlite3ExprSkipCollate(pOperand);
  for(int iTable=0; pOperand && pOperand->op==TK_FUNCTION && iTable<pWInfo->pTabList->nSrc; iTable++){
    SrcItem *pItem = &pWInfo->pTabList->a[iTable];
    for(Index *pIdx=pItem->pSTab->pIndex; pIdx; pIdx=pIdx->pNext){
      for(int i=0; pIdx->aColExpr && i<pIdx->nKeyCol; i++){
        Expr *pIndexed = pIdx->aiColumn[i]==XN_EXPR ? sqlite3ExprSkipCollate(pIdx->aColExpr->a[i].pExpr) : 0;
        int areEqual = 1;
        if( pIndexed==0 || pIndexed->op!=TK_FUNCTION || !matchIndexedCall(0, pOperand, pIndexed, pItem->iCursor, 0) ) continue;
        matchIndexedCall(pWInfo->pParse, pOperand, pIndexed, pItem->iCursor, &areEqual);
        if( areEqual ) copyLiterals(pWInfo->pParse, pOperand, pIndexed);
      }
    }
  }
}

/* Replaces `coalesce(parameter, column)` by a parameter that is not NULL. */
static void reduceCoalesce(Parse *pParse, Expr **ppOperand){
  Expr *pCall = *ppOperand, *pParameter;
  if( pCall==0 || pCall->op!=TK_FUNCTION || sqlite3StrICmp(pCall->u.zToken, "coalesce") || ExprHasProperty(pCall, EP_Collate) ) return;
  if( pCall->x.pList->nExpr!=2 || pCall->x.pList->a[1].pExpr->op!=TK_COLUMN ) return;
  if( askAssumption(pParse, pCall->x.pList->a[0].pExpr, 0)!=TRUTH_FALSE ) return;
  if( (pParameter = sqlite3ExprDup(pParse->db, pCall->x.pList->a[0].pExpr, 0))==0 ) return;
  *ppOperand = pParameter;
  sqlite3ExprDeferredDelete(pParse, pCall);
}

/* Like sqlite3WhereSplit() with TK_AND. It omits what the parameters decide, since a term that is NULL selects no row. */
static void splitAssumedTerms(WhereClause *pWC, Expr *pTerm){
  Parse *pParse = pWC->pWInfo->pParse;
  Expr *pExpr = sqlite3ExprSkipCollateAndLikely(pTerm), *pRest = pExpr;
  if( pExpr==0 || pParse->nVar==0 ){
    sqlite3WhereSplit(pWC, pTerm, TK_AND);
    return;
  }
  pWC->op = TK_AND;
  if( pExpr->op==TK_AND ){
    splitAssumedTerms(pWC, pExpr->pLeft);
    splitAssumedTerms(pWC, pExpr->pRight);
    return;
  }else if( pExpr->op==TK_OR && !hasObservableCall(pExpr) ){
    int left = evaluateCondition(pParse, pExpr->pLeft, 0), right = evaluateCondition(pParse, pExpr->pRight, 0);
    if( left==TRUTH_TRUE || right==TRUTH_TRUE ) return;
    pRest = left!=TRUTH_UNKNOWN ? pExpr->pRight : right!=TRUTH_UNKNOWN ? pExpr->pLeft : pExpr;
  }else if( pExpr->op==TK_CASE && pExpr->pLeft==0 && !ExprHasProperty(pExpr, EP_OuterON|EP_InnerON) && !hasObservableCall(pExpr) ){
    pRest = chooseBranch(pParse, pExpr);
  }else if( pExpr->op==TK_EQ || pExpr->op==TK_IN || isInequality(pExpr->op) ){
    if( pExpr->pLeft->op==TK_COLUMN ) reduceCoalesce(pParse, &pExpr->pRight);
    bindIndexedCall(pWC->pWInfo, pExpr->pLeft);
    bindIndexedCall(pWC->pWInfo, pExpr->pRight);
  }
  if( pRest==pExpr ) sqlite3WhereSplit(pWC, pTerm, TK_AND);
  else splitAssumedTerms(pWC, pRest);
}
