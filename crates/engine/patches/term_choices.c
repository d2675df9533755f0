/*
** Chooses between two forms of a condition by their cost. The translator writes `tenure_choose(a, b)` where both select
** the same rows, and `a` is closer to what the client wrote. Outside the conjuncts of a condition, both have the same
** value. Each form is one of these, possibly negated:
**
**   - a set, `x IN (uncorrelated query)`, which runs its query once and can drive an index search;
**   - a probe, `EXISTS (correlated query)`, which runs its query for each row;
**   - a constant, if the set is implied by the context.
**
** The chosen form becomes the first argument, which is the one that the function evaluates.
*/

/* The op2 of a choice is 0 until it is one of these. */
#define CHOICE_OPEN 1
#define CHOICE_MADE 2

#define MAX_CHOICE_COUNT 6
#define MAX_CHOICE_TABLE_COUNT 12

/* The following are LogEst values. */
#define SET_INSERTION_COST 40    /* 16 */
#define SET_SEARCH_COST 33       /* 10 */
#define PROBE_START_COST 33      /* 10 */
#define DEFAULT_PROBE_COST 56    /* 50 */
#define UNKNOWN_SELECTIVITY (-10) /* 1/2 */
#define CHOICE_MARGIN 6          /* The second form must be cheaper by a factor of 1.5 */

struct PlanEstimate {
  LogEst rSetup;       /* The cost that all executions share */
  LogEst rRun;         /* That of each execution */
  LogEst nRow;
  LogEst nTestedRow;   /* The rows that reach the term of the choice that is being made */
};

static int isChoice(const Expr *pExpr){
  return pExpr->op==TK_FUNCTION && strcmp(pExpr->u.zToken, CHOICE_FUNCTION_NAME)==0
      && pExpr->x.pList && pExpr->x.pList->nExpr==2;
}

/* Returns the IN or EXISTS of pForm, or 0. */
static Expr *findSubqueryTest(Expr *pForm){
  if( pForm->op==TK_NOT ) pForm = pForm->pLeft;
  if( pForm->op==TK_CASE && pForm->pLeft==0 ) pForm = pForm->x.pList->a[0].pExpr;
  if( (pForm->op!=TK_IN && pForm->op!=TK_EXISTS) || !ExprUseXSelect(pForm) ) return 0;
  return pForm->x.pSelect->pSrc->nSrc>0 && pForm->x.pSelect->pPrior==0 ? pForm : 0;
}

/* Adds the cost of the subquery of pTerm, which nRow rows reach. The caller of the estimate adds that of an open choice. */
static void addSubqueryCost(PlanEstimate *p, const WhereTerm *pTerm, LogEst nRow){
  Expr *pTest = findSubqueryTest(pTerm->pExpr);
  if( pTerm->isOpenChoice ){
    p->nTestedRow = nRow;
  }else if( pTest && pTest->x.pSelect->rTest ){
    p->rSetup = sqlite3LogEstAdd(p->rSetup, pTest->x.pSelect->rSetup);
    p->rRun = sqlite3LogEstAdd(p->rRun, nRow + pTest->x.pSelect->rTest);
  }else if( pTerm->wtFlags & TERM_VARSELECT ){
    p->rRun = sqlite3LogEstAdd(p->rRun, nRow + DEFAULT_PROBE_COST);
  }
}

/* Stores the solution of pWInfo in the estimate that is being made. */
static void recordEstimate(WhereInfo *pWInfo){
  PlanEstimate *p = pWInfo->pParse->pEstimate;
  Bitmask mReady = 0;
  for(int i=0; i<pWInfo->nLevel; i++){
    const WhereLoop *pLoop = pWInfo->a[i].pWLoop;
    LogEst rLoop = p->nRow + pLoop->rRun;
    if( pLoop->rSetup ) p->rSetup = sqlite3LogEstAdd(p->rSetup, pLoop->rSetup);
    p->rRun = sqlite3LogEstAdd(p->rRun, rLoop);
    p->nRow += pLoop->nOut;
    mReady |= pLoop->maskSelf;
    for(int j=0; j<pWInfo->sWC.nBase; j++){
      const WhereTerm *pTerm = &pWInfo->sWC.a[j];
      if( (pTerm->prereqAll & ~mReady) || (pTerm->prereqAll & pLoop->maskSelf)==0 || (pTerm->wtFlags & TERM_VIRTUAL) ) continue;
      addSubqueryCost(p, pTerm, MIN(rLoop, p->nRow - MIN(pTerm->truthProb, 0)));
    }
  }
  LogEst rFraction = getFractionOfOrder(pWInfo, pWInfo->nOBSat);
  if( pWInfo->pOrderBy && pWInfo->nOBSat<pWInfo->pOrderBy->nExpr ){
    p->rRun = sqlite3LogEstAdd(p->rRun, whereSortingCost(pWInfo, p->nRow, pWInfo->pOrderBy->nExpr, pWInfo->nOBSat));
  }
  p->rRun += rFraction;
  p->nTestedRow += rFraction;
}

/* Plans a copy of pWhere with the other arguments of pQuery, for nLoop executions. It generates no code. */
static PlanEstimate estimatePlan(const WhereInfo *pQuery, const Expr *pWhere, LogEst nLoop){
  Parse *pParse = pQuery->pParse;
  PlanEstimate estimate = {0};
  LogEst nSavedLoop = pParse->nQueryLoop;
  Expr *pCopy = sqlite3ExprDup(pParse->db, pWhere, 0);
  pParse->pEstimate = &estimate;
  pParse->nQueryLoop = nLoop;
  if( !pParse->db->mallocFailed && pParse->nErr==0 ){
    sqlite3WhereBegin(pParse, pQuery->pTabList, pCopy, pQuery->pOrderBy, pQuery->pResultSet, pQuery->pSelect,
                      pQuery->wctrlFlags, pQuery->iLimit);
  }
  pParse->nQueryLoop = nSavedLoop;
  pParse->pEstimate = 0;
  sqlite3ExprDelete(pParse->db, pCopy);
  return estimate;
}

static void makeChoices(const WhereInfo*, Expr *pWhere);

/* Also makes the choices of pSelect. */
static PlanEstimate estimateSubquery(Parse *pParse, Select *pSelect, LogEst nLoop){
  WhereInfo query = {.pParse = pParse, .pTabList = pSelect->pSrc, .pSelect = pSelect};
  LogEst nSavedLoop = pParse->nQueryLoop;
  pParse->nQueryLoop = nLoop;
  if( pSelect->pWhere ) makeChoices(&query, pSelect->pWhere);
  pParse->nQueryLoop = nSavedLoop;
  return estimatePlan(&query, pSelect->pWhere, nLoop);
}

/* Returns the share of the rows whose value is among the nRow ones of the set pTest. */
static LogEst estimateSetSelectivity(Parse *pParse, Expr *pTest, LogEst nRow){
  LogEst nValue, nMember = estimateGroupCount(pParse, pTest->x.pSelect->pEList, nRow), nMaxValue = 0;
  int isKnown = 0;
  for(int i=0; i<pTest->x.pSelect->pEList->nExpr; i++){
    if( estimateDistinctCount(pParse, sqlite3VectorFieldSubexpr(pTest->pLeft, i), &nValue) ){
      nMaxValue = MAX(nMaxValue, nValue);
      isKnown = 1;
    }
    if( !estimateDistinctCount(pParse, pTest->x.pSelect->pEList->a[i].pExpr, &nValue) ) nMember = nRow;
  }
  pTest->x.pSelect->nEstimatedRow = MAX(1, nMember);
  return isKnown ? MIN(-1, nMember - nMaxValue) : UNKNOWN_SELECTIVITY;
}

static void swapForms(Expr *pChoice){
  SWAP(Expr*, pChoice->x.pList->a[0].pExpr, pChoice->x.pList->a[1].pExpr);
}

/* Returns the cost of pQuery with the first form of pChoice, which is a part of pWhere. Without a query, it is the cost
** of evaluating that form in the current loops. */
static LogEst estimateForm(Parse *pParse, const WhereInfo *pQuery, Expr *pWhere, Expr *pChoice){
  Expr *pTest = findSubqueryTest(pChoice->x.pList->a[0].pExpr);
  PlanEstimate outer = {.nTestedRow = pParse->nQueryLoop};
  if( pQuery ) outer = estimatePlan(pQuery, pWhere, pParse->nQueryLoop);
  LogEst rCost = sqlite3LogEstAdd(outer.rSetup, outer.rRun);
  if( pTest==0 ) return rCost;
  Select *pSelect = pTest->x.pSelect;
  if( pTest->op==TK_EXISTS ){
    PlanEstimate probe = estimateSubquery(pParse, pSelect, MAX(0, outer.nTestedRow));
    pSelect->rSetup = probe.rSetup;
    /* A probe stops at its first row. */
    pSelect->rTest = sqlite3LogEstAdd(probe.rRun - MAX(0, probe.nRow), PROBE_START_COST);
  }
  return sqlite3LogEstAdd(sqlite3LogEstAdd(rCost, pSelect->rSetup), outer.nTestedRow + pSelect->rTest);
}

/* pQuery is 0 unless pChoice is a conjunct of its condition pWhere. */
static void makeChoice(Parse *pParse, const WhereInfo *pQuery, Expr *pWhere, Expr *pChoice){
  Expr *pSetForm = 0, *pSet = 0;
  pChoice->op2 = CHOICE_MADE;
  for(int i=0; i<2; i++){
    Expr *pForm = pChoice->x.pList->a[i].pExpr, *pTest = findSubqueryTest(pForm);
    if( pTest && pTest->op==TK_IN ){
      pSetForm = pForm;
      pSet = pTest;
    }
  }
  if( pSet==0 ) return;
  PlanEstimate set = estimateSubquery(pParse, pSet->x.pSelect, 0);
  pSet->x.pSelect->rSetup = sqlite3LogEstAdd(sqlite3LogEstAdd(set.rSetup, set.rRun), set.nRow + SET_INSERTION_COST);
  pSet->x.pSelect->rTest = SET_SEARCH_COST;
  LogEst rSelectivity = estimateSetSelectivity(pParse, pSet, set.nRow);
  pChoice->iTable = pSetForm==pSet ? rSelectivity : UNKNOWN_SELECTIVITY;
  pChoice->op2 = CHOICE_OPEN;
  LogEst rFirst = estimateForm(pParse, pQuery, pWhere, pChoice);
  swapForms(pChoice);
  LogEst rSecond = estimateForm(pParse, pQuery, pWhere, pChoice);
  if( rSecond+CHOICE_MARGIN>=rFirst && !isOptimized(pParse, FORCE_SECOND_FORMS) ) swapForms(pChoice);
  pChoice->op2 = CHOICE_MADE;
}

/* For a choice whose value is needed. */
static SQLITE_NOINLINE void makeValueChoice(Parse *pParse, Expr *pChoice){
  if( pChoice->op2==0 ) makeChoice(pParse, 0, 0, pChoice);
}

/* Makes the choices among the conjuncts of pPart, one after the other, until *pnRemaining is 0. */
static void makeChoicesIn(const WhereInfo *pQuery, Expr *pWhere, Expr *pPart, int *pnRemaining){
  if( pPart->op==TK_AND ){
    makeChoicesIn(pQuery, pWhere, pPart->pLeft, pnRemaining);
    makeChoicesIn(pQuery, pWhere, pPart->pRight, pnRemaining);
  }else if( isChoice(pPart) && pPart->op2==0 && *pnRemaining>0 ){
    --*pnRemaining;
    makeChoice(pQuery->pParse, pQuery, pWhere, pPart);
  }
}

/* pQuery has the arguments of sqlite3WhereBegin(). An estimate keeps the forms that it finds, so none is nested. */
static SQLITE_NOINLINE void makeChoices(const WhereInfo *pQuery, Expr *pWhere){
  Parse *pParse = pQuery->pParse;
  int nRemaining = MAX_CHOICE_COUNT;
  if( pQuery->wctrlFlags & (WHERE_OR_SUBCLAUSE|WHERE_RIGHT_JOIN) ) return;
  if( pQuery->pTabList->nSrc==0 || pQuery->pTabList->nSrc>MAX_CHOICE_TABLE_COUNT || pParse->pEstimate ) return;
  makeChoicesIn(pQuery, pWhere, pWhere, &nRemaining);
}

/* Adds the first form of pChoice to pWC. The iTable of a choice is the selectivity of its subquery, or 0. */
static void addChosenTerm(WhereClause *pWC, Expr *pChoice){
  Expr *pForm = pChoice->x.pList->a[0].pExpr;
  int iTerm = pWC->nTerm;
  sqlite3WhereSplit(pWC, pForm, TK_AND);
  if( pWC->nTerm!=iTerm+1 || findSubqueryTest(pForm)==0 ) return;
  if( pChoice->iTable<0 ) pWC->a[iTerm].truthProb = pChoice->iTable;
  pWC->a[iTerm].isOpenChoice = pChoice->op2==CHOICE_OPEN;
}
