/* What 450-call-order.patch needs to compute a rowid in the position of its column. */

static int findOrderedCall(Walker *pWalker, Expr *pExpr){
  static const char *const azName[] = {
    VOLATILE_CALL_NAME, "tenure_nextval", "tenure_currval", "tenure_setval", "tenure_notify"
  };
  for(int i=0; pExpr->op==TK_FUNCTION && i<ArraySize(azName); i++){
    if( strcmp(pExpr->u.zToken, azName[i])==0 ) return WRC_Abort;
  }
  return WRC_Continue;
}

/* Returns whether pExpr has a side effect, or reads the state of a sequence. */
static int hasOrderedCall(Expr *pExpr){
  return sqlite3WalkExpr(&(Walker){.xExprCallback = findOrderedCall, .xSelectCallback = sqlite3SelectWalkNoop}, pExpr);
}

/* Returns whether an INSERT makes such a call for a column after the INTEGER PRIMARY KEY. pList is its only row, if it
** has no query. aColumnMap has each column's position in the column list, from 1, or 0 for its default. */
static int hasCallAfterKey(Table *pTab, ExprList *pList, const int *aColumnMap){
  for(int i=pTab->iPKey+1; i<pTab->nCol; i++){
    int iPosition = aColumnMap ? aColumnMap[i] : 0;
    Expr *pValue = !iPosition ? sqlite3ColumnExpr(pTab, &pTab->aCol[i]) : pList ? pList->a[iPosition-1].pExpr : 0;
    if( hasOrderedCall(pValue) ) return 1;
  }
  return 0;
}
