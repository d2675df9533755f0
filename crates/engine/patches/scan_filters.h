/*
** Tells the engine which rows and fields of a B-tree a WHERE loop depends on, so that a change of any
** other does not conflict with a serializable transaction. `src/sqlite/trees/filter.rs` receives it.
**
** Leaving out a condition is safe. A condition that a relevant row can fail would hide a conflict, so
** these are only the terms with which SQLite could search an index.
*/

static int isFilterValue(const Expr *pValue, int mustBeStatic){
  switch( pValue->op ){
    case TK_UMINUS:
      return isFilterValue(pValue->pLeft, mustBeStatic);
    case TK_INTEGER: case TK_FLOAT: case TK_STRING: case TK_BLOB: case TK_NULL: case TK_TRUEFALSE:
    case TK_VARIABLE:
      return 1;
    case TK_COLUMN:
      if( ExprHasProperty(pValue, EP_FixedCol) ) return isFilterValue(pValue->pLeft, mustBeStatic);
      /* Computing a generated column can fail. */
      return !mustBeStatic && pValue->y.pTab && (pValue->y.pTab->tabFlags & TF_HasVirtual)==0;
    case TK_TRIGGER:
      return !mustBeStatic;
  }
  return 0;
}

/* Returns whether pSelect is the translation of `ANY($1)`, which cannot fail and reads no table. */
static int isArrayParameter(const Select *pSelect){
  const SrcItem *pItem = &pSelect->pSrc->a[0];
  const Expr *pArray;
  if( pSelect->pPrior || pSelect->pWhere || pSelect->pLimit || pSelect->pSrc->nSrc!=1 ) return 0;
  if( !pItem->fg.isTabFunc || sqlite3_stricmp(pItem->zName, "json_each") || !pItem->u1.pFuncArg ) return 0;
  pArray = pItem->u1.pFuncArg->a[0].pExpr;
  if( pArray->op==TK_FUNCTION && pArray->x.pList ) pArray = pArray->x.pList->a[0].pExpr;
  return pArray->op==TK_VARIABLE && pSelect->pEList->a[0].pExpr->op==TK_COLUMN;
}

/* Returns pExpr, or for `IN (SELECT ...)` the equality with one value, which it stores in *pEquality. */
static const Expr *getComparison(const Expr *pExpr, Expr *pEquality){
  if( !ExprUseXSelect(pExpr) ) return pExpr;
  *pEquality = (Expr){.op = TK_EQ, .pLeft = pExpr->pLeft, .pRight = pExpr->x.pSelect->pEList->a[0].pExpr};
  return pEquality;
}

/* Returns whether the loop at pLevel ignores each row whose column fails pTerm in a binary comparison. */
static int isFilterTerm(WhereInfo *pWInfo, WhereLevel *pLevel, WhereTerm *pTerm){
  SrcItem *pItem = &pWInfo->pTabList->a[pLevel->iFrom];
  WhereLoop *pLoop = pLevel->pWLoop;
  Expr *pExpr = pTerm->pExpr;
  /* These are built once, for all the values of an outer query's columns. */
  int mustBeStatic = (pLoop->wsFlags & (WHERE_AUTO_INDEX|WHERE_BLOOMFILTER))!=0;
  int i;
  if( (pTerm->eOperator & (WO_EQ|WO_IN|WO_ISNULL|WO_LT|WO_LE|WO_GT|WO_GE))==0
   || pTerm->leftCursor!=pItem->iCursor
   || pTerm->u.x.leftColumn<XN_ROWID
   || pTerm->prereqRight
   || (pTerm->wtFlags & (TERM_VNULL|TERM_LIKEOPT|TERM_SLICE))
   || sqlite3ExprIsVector(pExpr->pLeft)
   || (ExprHasProperty(pExpr, EP_OuterON) ? pExpr->w.iJoin!=pItem->iCursor : pItem->fg.jointype & JT_LEFT)
  ){
    return 0;
  }
  /* The key range says as much, unless the scan reads one entry past its bound. */
  for(i=0; i<pLoop->nLTerm && (pLoop->wsFlags & (WHERE_COLUMN_RANGE|WHERE_AUTO_INDEX))==0; i++){
    if( pLoop->aLTerm[i]==pTerm ) return 0;
  }
  if( pExpr->op==TK_ISNULL ) return 1;
  const Expr *pComparison = getComparison(pExpr, &(Expr){0});
  if( !sqlite3IndexAffinityOk(pComparison, sqlite3TableColumnAffinity(pItem->pSTab, pTerm->u.x.leftColumn))
   || !sqlite3IsBinary(sqlite3ExprCompareCollSeq(pWInfo->pParse, pComparison))
  ){
    return 0;
  }
  /* The registers of a removed parent are loaded before the search for its children. */
  if( pExpr->op==TK_EQ && isChildSearch(pWInfo->pParse) && !mustBeStatic ){
    const Expr *pValue = sqlite3ExprSkipCollate(pExpr->pRight);
    return pValue->op==TK_REGISTER || isFilterValue(pValue, 0);
  }
  if( pExpr->op!=TK_IN ) return pExpr->pRight && isFilterValue(pExpr->pRight, mustBeStatic);
  if( ExprUseXSelect(pExpr) ) return !ExprHasProperty(pExpr, EP_VarSelect) && isArrayParameter(pExpr->x.pSelect);
  for(i=0; i<pExpr->x.pList->nExpr; i++){
    if( i==MAX_FILTER_VALUE_COUNT || !isFilterValue(pExpr->x.pList->a[i].pExpr, 1) ) return 0;
  }
  return 1;
}

static void codeFilterBound(Parse *pParse, int iCursor, enum FilterHint eHint, int regValue, char affinity){
  Vdbe *v = pParse->pVdbe;
  /* Unlike a comparison, the affinity REAL would round an integer. */
  char zAffinity[2] = { MIN(affinity, SQLITE_AFF_NUMERIC), 0 };
  if( affinity>=SQLITE_AFF_TEXT ) sqlite3VdbeAddOp4(v, OP_Affinity, regValue, 1, 0, zAffinity, 1);
  sqlite3VdbeAddOp3(v, OP_CursorHint, iCursor, 0, regValue);
  sqlite3VdbeChangeP5(v, eHint);
}

static void codeFilterCondition(Parse *pParse, int iCursor, int iField, Expr *pExpr){
  Vdbe *v = pParse->pVdbe;
  int regValue = ++pParse->nMem;
  int addrStart = sqlite3VdbeAddOp3(v, OP_CursorHint, iCursor, 0, iField);
  char affinity = pExpr->op==TK_ISNULL ? SQLITE_AFF_BLOB : comparisonAffinity(getComparison(pExpr, &(Expr){0}));
  int i;
  if( pExpr->op!=TK_IN ){
    enum FilterHint eHint = pExpr->op==TK_LT ? FILTER_LESS : pExpr->op==TK_LE ? FILTER_AT_MOST
      : pExpr->op==TK_GT ? FILTER_GREATER : pExpr->op==TK_GE ? FILTER_AT_LEAST : FILTER_EQUAL;
    sqlite3ExprCodeCopy(pParse, pExpr->op==TK_ISNULL ? 0 : pExpr->pRight, regValue);
    codeFilterBound(pParse, iCursor, eHint, regValue, affinity);
  }else if( ExprUseXSelect(pExpr) ){
    int iValues = pParse->nTab++, addrRewind;
    sqlite3CodeRhsOfIN(pParse, pExpr, iValues, 0);
    addrRewind = sqlite3VdbeAddOp1(v, OP_Rewind, iValues);
    sqlite3VdbeAddOp3(v, OP_Column, iValues, 0, regValue);
    codeFilterBound(pParse, iCursor, FILTER_EQUAL, regValue, affinity);
    sqlite3VdbeAddOp2(v, OP_Next, iValues, addrRewind+1);
    sqlite3VdbeJumpHere(v, addrRewind);
  }else{
    for(i=0; i<pExpr->x.pList->nExpr; i++){
      sqlite3ExprCodeCopy(pParse, pExpr->x.pList->a[i].pExpr, regValue);
      codeFilterBound(pParse, iCursor, FILTER_EQUAL, regValue, affinity);
    }
  }
  sqlite3VdbeJumpHere(v, addrStart);
}

/* Returns the field of a record of pIndex, or else of pTab, that holds iColumn, or less than XN_ROWID. */
static int findFilterField(Table *pTab, Index *pIndex, int iColumn){
  int iField;
  if( pIndex==0 ){
    int isVirtual = iColumn>=0 && (pTab->aCol[iColumn].colFlags & COLFLAG_VIRTUAL);
    return isVirtual ? XN_EXPR : sqlite3TableColumnToStorage(pTab, iColumn);
  }
  iField = sqlite3TableColumnToIndex(pIndex, iColumn);
  return iField<0 ? XN_EXPR : iField;
}

/* Follows the opening of iCursor on pIndex, or else on the table, for the loop at pLevel. */
static void codeScanFilter(WhereInfo *pWInfo, WhereLevel *pLevel, int iCursor, Index *pIndex){
  static const char zUnvalidatedPrefix[] = "tenure_unvalidated_";
  Parse *pParse = pWInfo->pParse;
  SrcItem *pItem = &pWInfo->pTabList->a[pLevel->iFrom];
  Table *pTab = pItem->pSTab;
  int isUnvalidated = isChildSearch(pParse)
      || (pItem->zAlias && !strncmp(pItem->zAlias, zUnvalidatedPrefix, sizeof(zUnvalidatedPrefix)-1));
  u64 fields = ALLBITS;
  int i, iField;
  if( pIndex==0 && !HasRowid(pTab) ) pIndex = sqlite3PrimaryKeyIndex(pTab);
  /* An UPDATE or DELETE reads more columns than its text names. */
  if( pWInfo->pSelect && (pItem->colUsed & TOPBIT)==0 && (pIndex==0 || !pIndex->bHasExpr)
   && (pTab->tabFlags & TF_HasVirtual)==0
  ){
    for(i=0, fields=0; i<pTab->nCol && i<BMS; i++){
      iField = pItem->colUsed & MASKBIT(i) ? findFilterField(pTab, pIndex, i) : XN_EXPR;
      if( iField>=0 ) fields |= MASKBIT(MIN(iField, BMS-1));
    }
  }
  if( fields!=ALLBITS || isUnvalidated ){
    sqlite3VdbeAddOp3(pParse->pVdbe, OP_ColumnsUsed, iCursor, LOWER32(fields), UPPER32(fields));
    sqlite3VdbeChangeP5(pParse->pVdbe,
        isChildSearch(pParse) ? SCAN_CHILD_SEARCH : isUnvalidated ? SCAN_SKIP_LOCKED : SCAN_ORDINARY);
  }
  /* The cursor of a single row's UPDATE also checks its new key. A RIGHT JOIN returns rows that fail. */
  if( (pLevel->pWLoop->wsFlags & WHERE_ONEROW && pWInfo->nLevel==1)
   || (pWInfo->wctrlFlags & WHERE_OR_SUBCLAUSE)
   || (pWInfo->pTabList->a[0].fg.jointype & JT_LTORJ)
  ){
    return;
  }
  for(i=0; i<pWInfo->sWC.nTerm; i++){
    WhereTerm *pTerm = &pWInfo->sWC.a[i];
    if( !isFilterTerm(pWInfo, pLevel, pTerm) ) continue;
    iField = findFilterField(pTab, pIndex, pTerm->u.x.leftColumn);
    if( iField>=XN_ROWID ) codeFilterCondition(pParse, iCursor, iField, pTerm->pExpr);
  }
}
