/*
** Lets an automatic index have an expression as a key, as for `lower(a.name) = lower(b.name)`.
**
** Building the index evaluates the expression for every row that passes the table's own conditions. So either it cannot
** fail, or no other condition could have rejected a row before it.
*/

int tenure_is_infallible_function(const char *zName);

/* Aborts unless pExpr depends only on its row. Sets eCode if it can fail. */
static int checkKeyPart(Walker *pWalker, Expr *pExpr){
  if( ExprUseXSelect(pExpr) ) return WRC_Abort;
  switch( pExpr->op ){
    case TK_AGG_COLUMN: case TK_AGG_FUNCTION: case TK_IF_NULL_ROW: case TK_REGISTER: case TK_TRIGGER: case TK_RAISE:
    case TK_VECTOR:
      return WRC_Abort;
    case TK_COLUMN:
      /* Computing a generated column can fail. */
      pWalker->eCode |= pExpr->y.pTab==0 || (pExpr->y.pTab->tabFlags & TF_HasVirtual)!=0;
      break;
    case TK_FUNCTION:
      if( tenure_is_infallible_function(pExpr->u.zToken) ) break;
      pWalker->eCode = 1;
      if( !ExprHasProperty(pExpr, EP_ConstFunc) || sqlite3_strglob("tenure_*", pExpr->u.zToken)==0 ) return WRC_Abort;
  }
  return WRC_Continue;
}

/* Returns whether a term of pWC, other than the iTerm-th, reads the iSrc-th table and is no part of its index. */
static int hasLaterCondition(WhereClause *pWC, int iTerm, int iSrc){
  SrcList *pTabList = pWC->pWInfo->pTabList;
  for(int i=0; i<pWC->nBase; i++){
    WhereTerm *pTerm = &pWC->a[i];
    if( i==iTerm || (pTerm->wtFlags & TERM_VIRTUAL) || (pTerm->prereqAll & MASKBIT(iSrc))==0 ) continue;
    /* The conditions after an outer join get only its matches. */
    if( (pTabList->a[iSrc].fg.jointype & JT_LEFT) && !constraintCompatibleWithOuterJoin(pTerm, &pTabList->a[iSrc]) ) continue;
    if( (pTabList->a[iSrc].fg.jointype & JT_RIGHT) || !sqlite3ExprIsSingleTableConstraint(pTerm->pExpr, pTabList, iSrc, 0) ){
      return 1;
    }
  }
  return 0;
}

/* Returns the affinity that a stored index on pKey can be searched with. Text needs no conversion to be compared with a
** column that has the affinity TEXT. */
static char getStoredKeyAffinity(Parse *pParse, Expr *pKey){
  static const char *const azTextFunction[] = {
    "lower", "upper", "pg_lower", "pg_upper", "pg_json_get_text", "pg_json_get_path_text", "trim", "ltrim", "rtrim"
  };
  pKey = sqlite3ExprSkipCollate(pKey);
  int isText = pKey->op==TK_CONCAT;
  for(int i=0; pKey->op==TK_FUNCTION && i<ArraySize(azTextFunction); i++){
    isText |= sqlite3StrICmp(pKey->u.zToken, azTextFunction[i])==0;
  }
  return isText && isOptimized(pParse, OPTIMIZE_EXPRESSION_KEYS) ? SQLITE_AFF_TEXT : sqlite3ExprAffinity(pKey);
}

/* Adds a virtual term that has the left or right operand of the iTerm-th one as the key of its table. */
static void addExpressionKey(WhereClause *pWC, int iTerm, int isRight){
  WhereInfo *pWInfo = pWC->pWInfo;
  Parse *pParse = pWInfo->pParse;
  WhereMaskSet *pMaskSet = &pWInfo->sMaskSet;
  Expr *pEquality = pWC->a[iTerm].pExpr, *pValue = isRight ? pEquality->pLeft : pEquality->pRight;
  Expr *pKey = sqlite3ExprSkipCollate(isRight ? pEquality->pRight : pEquality->pLeft);
  Walker checker = {.xExprCallback = checkKeyPart};
  int aiCurCol[2], iSrc = 0;
  if( pKey->op==TK_COLUMN ) return;
  Bitmask mKey = sqlite3WhereExprUsage(pMaskSet, pKey), mValue = sqlite3WhereExprUsage(pMaskSet, pValue);
  if( mKey==0 || (mKey & (mKey-1)) || (mKey & mValue) || (mValue==0 && !readsOuterQuery(pWInfo, pValue)) ) return;
  if( sqlite3WalkExpr(&checker, pKey) || readsOuterQuery(pWInfo, pKey) || isVolatileExpr(pValue) ) return;
  while( MASKBIT(iSrc)!=mKey ) iSrc++;
  SrcItem *pItem = &pWInfo->pTabList->a[iSrc];
  if( IsVirtual(pItem->pSTab) || (checker.eCode && hasLaterCondition(pWC, iTerm, iSrc)) ) return;
  if( ExprHasProperty(pEquality, EP_OuterON) && pEquality->w.iJoin!=pItem->iCursor ) return;
  char affinity = sqlite3ExprAffinity(pKey);
  if( affinity>SQLITE_AFF_NONE && !sqlite3IndexAffinityOk(pEquality, affinity) ) return;
  int isStored = exprMightBeIndexed(pWInfo->pTabList, aiCurCol, pKey, TK_EQ);
  if( isStored && sqlite3IndexAffinityOk(pEquality, getStoredKeyAffinity(pParse, pKey)) ) return;

  Expr *pCopy = sqlite3ExprDup(pParse->db, pEquality, 0);
  if( pParse->db->mallocFailed ){
    sqlite3ExprDelete(pParse->db, pCopy);
    return;
  }
  if( isRight ) exprCommute(pParse, pCopy);
  int iNew = whereClauseInsert(pWC, pCopy, TERM_VIRTUAL|TERM_DYNAMIC);
  if( iNew==0 ) return;
  WhereTerm *pNew = &pWC->a[iNew];
  pNew->leftCursor = pItem->iCursor;
  pNew->u.x.leftColumn = XN_EXPR;
  pNew->eOperator = WO_EQ;
  pNew->isExpressionKey = 1;
  pNew->prereqRight = mValue;
  pNew->prereqAll = pWC->a[iTerm].prereqAll;
  /* Each child implies its parent. */
  markTermAsChild(pWC, iNew, iTerm);
  pWC->a[iTerm].nChild = 1;
}

static void addExpressionKeys(WhereInfo *pWInfo){
  WhereClause *pWC = &pWInfo->sWC;
  if( !isOptimized(pWInfo->pParse, OPTIMIZE_EXPRESSION_KEYS) || (pWInfo->wctrlFlags & (WHERE_OR_SUBCLAUSE|WHERE_RIGHT_JOIN)) ){
    return;
  }
  for(int i=0, nTerm=pWC->nBase; i<nTerm && pWInfo->pParse->nErr==0; i++){
    if( (pWC->a[i].wtFlags & (TERM_VIRTUAL|TERM_CODED)) || pWC->a[i].pExpr->op!=TK_EQ ) continue;
    if( sqlite3ExprIsVector(pWC->a[i].pExpr->pLeft) ) continue;
    addExpressionKey(pWC, i, 0);
    addExpressionKey(pWC, i, 1);
    sqlite3ProgressCheck(pWInfo->pParse);
  }
}

/* Makes the key of pTerm the iColumn-th column of the automatic index pIndex. It gets the comparison's affinity. */
static void setExpressionKey(Parse *pParse, Index *pIndex, int iColumn, WhereTerm *pTerm){
  ExprList *pList = pIndex->aColExpr;
  if( pList==0 ){
    for(int i=0; i<pIndex->nColumn; i++) pList = sqlite3ExprListAppend(pParse, pList, 0);
    pIndex->aColExpr = pList = sqlite3ParserAddCleanup(pParse, sqlite3ExprListDeleteGeneric, pList);
    pIndex->bHasExpr = 1;
  }
  Expr *pKey = sqlite3ExprDup(pParse->db, sqlite3ExprSkipCollate(pTerm->pExpr->pLeft), 0);
  if( pParse->db->mallocFailed ){
    sqlite3ExprDelete(pParse->db, pKey);
    pIndex->aiColumn[iColumn] = XN_ROWID;
    return;
  }
  if( sqlite3ExprAffinity(pKey)<=SQLITE_AFF_NONE ) pKey->affExpr = MIN(comparisonAffinity(pTerm->pExpr), SQLITE_AFF_NUMERIC);
  pList->a[iColumn].pExpr = pKey;
}

/* Like sqlite3GenerateIndexKey(), for the automatic index of pLevel. A row that no search can find because a key is
** NULL jumps to the label *piSkip, which this creates if it is 0. */
static int codeAutomaticKey(Parse *pParse, WhereLevel *pLevel, int regRecord, int *piSkip){
  Vdbe *v = pParse->pVdbe;
  const WhereLoop *pLoop = pLevel->pWLoop;
  Index *pIndex = pLoop->u.btree.pIndex;
  int regBase = sqlite3GenerateIndexKey(pParse, pIndex, pLevel->iTabCur, 0, 0, 0, 0, 0);
  for(int i=0; i<pLoop->u.btree.nEq && pParse->mOptimization; i++){
    if( pIndex->aiColumn[i]==XN_EXPR ){
      char zAffinity[2] = {MIN(sqlite3ExprAffinity(pIndex->aColExpr->a[i].pExpr), SQLITE_AFF_NUMERIC), 0};
      if( zAffinity[0]>=SQLITE_AFF_TEXT ) sqlite3VdbeAddOp4(v, OP_Affinity, regBase+i, 1, 0, zAffinity, 1);
    }
    if( (pLoop->aLTerm[i]->eOperator & WO_IS)==0 ){
      if( *piSkip==0 ) *piSkip = sqlite3VdbeMakeLabel(pParse);
      sqlite3VdbeAddOp2(v, OP_IsNull, regBase+i, *piSkip);
    }
  }
  sqlite3VdbeAddOp3(v, OP_MakeRecord, regBase, pIndex->nColumn, regRecord);
  return regBase;
}
