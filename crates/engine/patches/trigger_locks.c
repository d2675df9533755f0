/* Compiles the lock that precedes the BEFORE triggers of a row. See 420-trigger-locks.patch. */

/* Returns whether the list at p has a BEFORE ROW trigger of either syntax for this operation. */
static int hasBeforeRowTrigger(Trigger *p, int op, ExprList *pChanges){
  for(; p; p=p->pNext){
    if( isStub(p) ? getStubTiming(p, op, pChanges, 1)==TRIGGER_BEFORE
                  : p->op==op && p->tr_tm==TRIGGER_BEFORE && checkColumnOverlap(p->pColumns, pChanges) ) return 1;
  }
  return 0;
}

/* Returns whether the statement itself assigns a column of a key that a foreign key could reference. */
static int assignsUniqueKey(Table *pTab, ExprList *pChanges){
  for(int i=0; i<pChanges->nExpr; i++){
    if( pChanges->a[i].fg.bUsed ) continue;
    int iCol = sqlite3ColumnIndex(pTab, pChanges->a[i].zEName);
    if( iCol<0 || iCol==pTab->iPKey ) return 1;
    for(Index *pIndex=pTab->pIndex; pIndex; pIndex=pIndex->pNext){
      int iField = sqlite3TableColumnToIndex(pIndex, iCol);
      if( IsUniqueIndex(pIndex) && !pIndex->pPartIdxWhere && !pIndex->aColExpr && iField>=0 && iField<pIndex->nKeyCol ) return 1;
    }
  }
  return 0;
}

/* Precedes the loading of the old row at iCursor. pChanges is NULL for a DELETE. */
static void tenureCodeTriggerLock(Parse *pParse, Table *pTab, Trigger *pTrigger, ExprList *pChanges, int iCursor){
  if( !IsOrdinaryTable(pTab) || !hasBeforeRowTrigger(pTrigger, pChanges ? TK_UPDATE : TK_DELETE, pChanges) ) return;
  sqlite3VdbeAddOp1(pParse->pVdbe, OP_FinishSeek, iCursor);
  sqlite3VdbeAddOp3(pParse->pVdbe, OP_CursorLock, iCursor, !pChanges || assignsUniqueKey(pTab, pChanges), 4);
}
