/* What 480-call-counts.patch needs to make a volatile call as often as PostgreSQL does. */

static int isCallOf(const Expr *pExpr, const char *zName){
  return pExpr && (pExpr->op==TK_FUNCTION || pExpr->op==TK_AGG_FUNCTION) && strcmp(pExpr->u.zToken, zName)==0;
}

/* pCall has more than iArg arguments if the translator has written it. Otherwise the result is 0. */
static Expr *getArgument(const Expr *pCall, int iArg){
  ExprList *pList = ExprHasProperty(pCall, EP_TokenOnly) ? 0 : pCall->x.pList;
  return pList && iArg<pList->nExpr ? pList->a[iArg].pExpr : 0;
}

static int isJsonConversion(const Expr *pExpr){
  return isCallOf(pExpr, "pg_to_json") || isCallOf(pExpr, "pg_container_to_json");
}

/* With Walker.eCode, every stored routine counts as volatile. One that returns a set always does, since the
** arguments of its table-valued function have only its id. */
static int findVolatileExpr(Walker *pWalker, Expr *pExpr){
  static const char *const azName[] = {
    VOLATILE_CALL_NAME, "tenure_nextval", "tenure_default_nextval", "tenure_currval", "tenure_setval", "tenure_notify",
    "tenure_advisory_lock", "random", "randomblob", "gen_random_uuid", "clock_timestamp", "pg_sleep",
    "pg_cancel_backend", "pg_terminate_backend"
  };
  recordUninterruptibleWork(16);
  if( pExpr->op==TK_STRING ) return strncmp(pExpr->u.zToken, "tenure:routine ", 15)==0 ? WRC_Abort : WRC_Continue;
  if( pExpr->op!=TK_FUNCTION ) return WRC_Continue;
  for(int i=0; i<ArraySize(azName); i++){
    if( isCallOf(pExpr, azName[i]) ) return WRC_Abort;
  }
  if( pWalker->eCode || !(isCallOf(pExpr, STABLE_CALL_NAME) || isCallOf(pExpr, "tenure_call_immutable")) ){
    return WRC_Continue;
  }
  for(int i=1; getArgument(pExpr, i); i++){
    if( sqlite3WalkExpr(pWalker, getArgument(pExpr, i)) ) return WRC_Abort;
  }
  return WRC_Prune;
}

#define VOLATILE_EXPR_FINDER(countsAnyRoutine) \
  (&(Walker){.xExprCallback = findVolatileExpr, .xSelectCallback = sqlite3SelectWalkNoop, .eCode = countsAnyRoutine})

static int isVolatileExpr(Expr *pExpr){
  return sqlite3WalkExpr(VOLATILE_EXPR_FINDER(0), pExpr)!=0;
}

/* Returns whether the operands of pExpr must be evaluated by PostgreSQL's rules. A routine that is not volatile can
** still fail or recurse. */
static int hasObservableCall(Expr *pExpr){
  if( !ExprHasProperty(pExpr, EP_HasFunc|EP_Subquery) ) return 0;
  if( pExpr->op!=TK_AND && pExpr->op!=TK_OR ) return sqlite3WalkExpr(VOLATILE_EXPR_FINDER(1), pExpr)!=0;
  /* These operators have no other use for op2. It caches the result plus 1, so that a chain takes linear time. */
  if( pExpr->op2==0 ) pExpr->op2 = 1 + (hasObservableCall(pExpr->pLeft) || hasObservableCall(pExpr->pRight));
  return pExpr->op2 - 1;
}

static int isVolatileSource(SrcItem *pItem){
  return (pItem->fg.isSubquery && sqlite3WalkSelect(VOLATILE_EXPR_FINDER(0), pItem->u4.pSubq->pSelect))
      || (pItem->fg.isTabFunc && sqlite3WalkExprList(VOLATILE_EXPR_FINDER(0), pItem->u1.pFuncArg));
}

/* Jumps to dest unless pTest is true. Unlike in WHERE and HAVING, a NULL does not end an AND. */
static void codeExpressionTest(Parse *pParse, Expr *pTest, int dest){
  if( (pTest->op==TK_AND || pTest->op==TK_NOT) && hasObservableCall(pTest) ){
    int regFree;
    sqlite3VdbeAddOp3(pParse->pVdbe, OP_IfNot, sqlite3ExprCodeTemp(pParse, pTest, &regFree), dest, 1);
    sqlite3ReleaseTempReg(pParse, regFree);
  }else{
    sqlite3ExprIfFalse(pParse, pTest, dest, SQLITE_JUMPIFNULL);
  }
}

/* Jumps to dest unless pTerms is false. In WHERE and HAVING, NOT of an OR is an AND, which a NULL ends. */
static void codeNegatedCondition(Parse *pParse, Expr *pTerms, int dest){
  if( pTerms->op==TK_OR && hasObservableCall(pTerms) ){
    codeNegatedCondition(pParse, pTerms->pLeft, dest);
    codeNegatedCondition(pParse, pTerms->pRight, dest);
  }else{
    sqlite3ExprIfTrue(pParse, pTerms, dest, SQLITE_JUMPIFNULL);
  }
}

/* Jumps to dest unless pWhen, which belongs to pTrigger, is true. That of a function's stub is `(condition) IS NOT 1`,
** whose condition PostgreSQL evaluates like a WHERE. */
static void codeTriggerCondition(Parse *pParse, Trigger *pTrigger, Expr *pWhen, int dest){
  if( isStub(pTrigger) && pWhen->op==TK_ISNOT ){
    int lblBody = sqlite3VdbeMakeLabel(pParse);
    sqlite3ExprIfFalse(pParse, pWhen->pLeft, lblBody, SQLITE_JUMPIFNULL);
    sqlite3VdbeGoto(pParse->pVdbe, dest);
    sqlite3VdbeResolveLabel(pParse->pVdbe, lblBody);
  }else{
    sqlite3ExprIfFalse(pParse, pWhen, dest, SQLITE_JUMPIFNULL);
  }
}

/* Computes all candidates of an IN if one is volatile, and returns the first of their registers. Otherwise 0. */
static int codeVolatileCandidates(Parse *pParse, ExprList *pList){
  if( !sqlite3WalkExprList(VOLATILE_EXPR_FINDER(0), pList) ) return 0;
  int regFirst = pParse->nMem + 1;
  pParse->nMem += pList->nExpr;
  sqlite3ExprCodeExprList(pParse, pList, regFirst, 0, SQLITE_ECEL_DUP);
  return regFirst;
}

/* Returns the value of an uncorrelated `(SELECT value)`, as which the translator writes a sequence's name. Otherwise 0. */
static Expr *findSelectedValue(const Expr *pExpr){
  if( pExpr->op!=TK_SELECT || ExprHasProperty(pExpr, EP_VarSelect) ) return 0;
  Select *p = pExpr->x.pSelect;
  int hasClause = p->pSrc->nSrc || p->pWhere || p->pGroupBy || p->pHaving || p->pLimit || p->pPrior || p->pWith;
  return hasClause || p->pEList->nExpr!=1 ? 0 : p->pEList->a[0].pExpr;
}

static int isSameSelectedValue(const Expr *pA, const Expr *pB){
  Expr *pValue = findSelectedValue(pA);
  return pValue && sqlite3ExprCompare(0, pValue, findSelectedValue(pB), -1)==0;
}

/* Returns the part of the aggregate's argument pArg that is the sort key pKey, apart from the translator's conversion
** to JSON, or 0. With DISTINCT, the key is always the argument, which identifies one that has a subquery. */
static Expr *findKeyInArgument(Expr *pArg, Expr *pKey, int isDistinct){
  int isConverted = 0;
  while( (pArg = sqlite3ExprSkipCollate(pArg))!=0 ){
    if( sqlite3ExprCompare(0, pArg, pKey, -1)==0 ) return pArg;
    if( isDistinct && ExprHasProperty(pKey, EP_Subquery) && pArg->op==pKey->op && pArg->nHeight==pKey->nHeight ){
      return pArg;
    }
    for(int i=0; isCallOf(pArg, "pg_json_object") && getArgument(pArg, i); i++){
      Expr *pPart = findKeyInArgument(getArgument(pArg, i), pKey, 0);
      if( pPart ) return pPart;
    }
    int isJsonb = isCallOf(pArg, "pg_cast") && isJsonConversion(getArgument(pArg, 0));
    int isCast = isConverted && (pArg->op==TK_CAST || isCallOf(pArg, "pg_cast") || isCallOf(pArg, "pg_cast_local"));
    isConverted = isJsonConversion(pArg);
    if( isCallOf(pArg, "trim") && isCallOf(getArgument(pArg, 0), "pg_array") ){
      pArg = getArgument(getArgument(pArg, 0), 0);
    }else if( isCast || isConverted || isJsonb ){
      pArg = pArg->op==TK_CAST ? pArg->pLeft : getArgument(pArg, 0);
    }else{
      break;
    }
  }
  return 0;
}

/* Computes once each volatile sort key of the aggregate call pCall that is also one of its arguments. */
static void codeSharedSortKeys(Parse *pParse, Expr *pCall){
  ExprList *pKeys = pCall->pLeft->x.pList;
  for(int i=0; i<pKeys->nExpr; i++){
    Expr *pKey = sqlite3ExprSkipCollate(pKeys->a[i].pExpr), *pPart = 0;
    if( !isVolatileExpr(pKey) ) continue;
    for(int j=0; !pPart && getArgument(pCall, j); j++){
      pPart = findKeyInArgument(getArgument(pCall, j), pKey, ExprHasProperty(pCall, EP_Distinct));
    }
    if( pPart && pPart->op!=TK_REGISTER ){
      int regKey = ++pParse->nMem;
      sqlite3ExprCode(pParse, pKey, regKey);
      sqlite3ExprToRegister(pKey, regKey);
      sqlite3ExprToRegister(pPart, regKey);
    }
  }
}

/* A volatile aggregate has a number in iTable, by which it equals only its own copies. */
static int findNumberedAggregate(Walker *pWalker, Expr *pExpr){
  return pExpr->op==TK_AGG_FUNCTION && pExpr->iTable ? WRC_Abort : WRC_Continue;
}

static int findAggregateKey(Walker *pWalker, Expr *pExpr){
  Walker finder = {.xExprCallback = findNumberedAggregate};
  return IsWindowFunc(pExpr) && (sqlite3WalkExprList(&finder, pExpr->y.pWin->pPartition)
                              || sqlite3WalkExprList(&finder, pExpr->y.pWin->pOrderBy)) ? WRC_Abort : WRC_Continue;
}

static int unifyAggregateNumber(Walker *pWalker, Expr *pExpr){
  if( findNumberedAggregate(pWalker, pExpr) ) pExpr->iTable = 0x7fffffff;
  return WRC_Continue;
}

/* If the key of a window of p has a volatile aggregate, lets equal ones share their result, as that key's uses must. */
static void shareAggregateKeys(Select *p){
  Walker finder = {.xExprCallback = findAggregateKey}, unifier = {.xExprCallback = unifyAggregateNumber};
  if( sqlite3WalkExprList(&finder, p->pEList) || sqlite3WalkExprList(&finder, p->pOrderBy) ){
    sqlite3WalkExprList(&unifier, p->pEList);
    sqlite3WalkExprList(&unifier, p->pOrderBy);
  }
}

/* pKeys has the keys of a window. Replaces each element of pList that is a volatile one of them with a placeholder
** for its column, which is a NULL with the key's number, from 1, in iColumn. */
static void markWindowKeys(Parse *pParse, ExprList *pList, ExprList *pKeys){
  for(int i=0; pList && pKeys && i<pKeys->nExpr; i++){
    Expr *pKey = sqlite3ExprSkipCollate(pKeys->a[i].pExpr);
    if( !isVolatileExpr(pKey) ) continue;
    for(int j=0; j<pList->nExpr; j++){
      Expr **ppValue = &pList->a[j].pExpr, *pMark;
      while( (*ppValue)->op==TK_COLLATE ) ppValue = &(*ppValue)->pLeft;
      if( sqlite3ExprCompare(0, *ppValue, pKey, -1) || (pMark = sqlite3PExpr(pParse, TK_NULL, 0, 0))==0 ) continue;
      sqlite3ExprDeferredDelete(pParse, *ppValue);
      pMark->iColumn = i + 1;
      pMark->op2 = TK_WINDOW;
      *ppValue = pMark;
    }
  }
}

/* Makes the placeholders of markWindowKeys() read the rows of pWin, whose table is pTab. */
static void bindWindowKeys(ExprList *pList, Window *pWin, Table *pTab){
  for(int i=0; pList && i<pList->nExpr; i++){
    Expr *pMark = sqlite3ExprSkipCollate(pList->a[i].pExpr);
    if( pMark->op!=TK_NULL || pMark->op2!=TK_WINDOW ) continue;
    pMark->op = TK_COLUMN;
    pMark->op2 = 0;
    pMark->iColumn += pWin->nBufferCol - 1;
    pMark->iTable = pWin->iEphCsr;
    pMark->y.pTab = pTab;
  }
}

/* Makes the subquery of a window sort by the positions of the volatile ones of pKeys, which follow nEarlier columns. */
static void sortByKeyPositions(Parse *pParse, ExprList *pKeys, int nEarlier){
  for(int i=0; pKeys && i<pKeys->nExpr; i++){
    if( !isVolatileExpr(pKeys->a[i].pExpr) ) continue;
    sqlite3ExprDeferredDelete(pParse, pKeys->a[i].pExpr);
    pKeys->a[i].pExpr = sqlite3ExprInt32(pParse->db, nEarlier + i + 1);
  }
}

/* The translator gives a check that every UPDATE must evaluate a copy, whose name has this prefix. */
#define RECHECK_PREFIX "tenure_recheck "

static int isCopyOfCheck(ExprList *pChecks, int iCopy, int iOriginal){
  const char *zCopy = pChecks->a[iCopy].zEName;
  return sqlite3_strnicmp(zCopy, RECHECK_PREFIX, sizeof(RECHECK_PREFIX)-1)==0
      && strcmp(zCopy + sizeof(RECHECK_PREFIX)-1, pChecks->a[iOriginal].zEName)==0;
}

enum { CHECK_IS_SINGLE, CHECK_HAS_COPY, CHECK_IS_COPY };

static int findCheckRole(ExprList *pChecks, int iCheck){
  recordUninterruptibleWork(pChecks->nExpr);
  for(int i=0; i<pChecks->nExpr; i++){
    if( isCopyOfCheck(pChecks, iCheck, i) ) return CHECK_IS_COPY;
    if( isCopyOfCheck(pChecks, i, iCheck) ) return CHECK_HAS_COPY;
  }
  return CHECK_IS_SINGLE;
}
