/* Tests at run time whether an UPDATE changes a key of its row. See 320-key-changes.patch. */

/* The row that sqlite3Update() is about to write. */
typedef struct UpdatedRow {
  Table *pTab;
  int iCursor;     /* Points to the old row */
  int *aChange;    /* Negative for each column that the statement does not assign */
  int regOldRowid;
  int regNewRowid; /* The new columns follow it */
} UpdatedRow;

/* Jumps to lblChanged if the update changes a key column of pIndex. */
static void codeIndexChangeTest(Parse *pParse, UpdatedRow *pRow, Index *pIndex, int lblChanged){
  Vdbe *v = pParse->pVdbe;
  for(int i=0; i<pIndex->nKeyCol; i++){
    int iCol = pIndex->aiColumn[i];
    if( iCol<0 || iCol==pRow->pTab->iPKey || pRow->aChange[iCol]<0 ) continue;
    int regOld = ++pParse->nMem;
    int regNew = pRow->regNewRowid + 1 + sqlite3TableColumnToStorage(pRow->pTab, iCol);
    sqlite3ExprCodeGetColumnOfTable(v, pRow->pTab, pRow->iCursor, iCol, regOld);
    sqlite3VdbeAddOp3(v, OP_Ne, regOld, lblChanged, regNew);
    sqlite3VdbeChangeP5(v, SQLITE_NULLEQ);
  }
}

/* Locks the row as its deletion would, if the update changes a key that a foreign key could reference. */
static void codeKeyChangeLock(Parse *pParse, UpdatedRow *pRow, int assignsRowid){
  Vdbe *v = pParse->pVdbe;
  int addrStart = sqlite3VdbeCurrentAddr(v), lblChanged = sqlite3VdbeMakeLabel(pParse);
  if( assignsRowid ) sqlite3VdbeAddOp3(v, OP_Ne, pRow->regOldRowid, lblChanged, pRow->regNewRowid);
  for(Index *pIndex=pRow->pTab->pIndex; pIndex; pIndex=pIndex->pNext){
    if( IsUniqueIndex(pIndex) && !pIndex->pPartIdxWhere && !pIndex->aColExpr ){
      codeIndexChangeTest(pParse, pRow, pIndex, lblChanged);
    }
  }
  if( sqlite3VdbeCurrentAddr(v)==addrStart ) return;
  int addrUnchanged = sqlite3VdbeAddOp0(v, OP_Goto);
  sqlite3VdbeResolveLabel(v, lblChanged);
  sqlite3VdbeAddOp1(v, OP_FinishSeek, pRow->iCursor);
  sqlite3VdbeAddOp3(v, OP_CursorLock, pRow->iCursor, 0, 1);
  sqlite3VdbeJumpHere(v, addrUnchanged);
}

/* Passes a record of the row's new rowid or primary key to setNewKey(). */
static void codeNewKey(Parse *pParse, UpdatedRow *pRow){
  Vdbe *v = pParse->pVdbe;
  Index *pKey = HasRowid(pRow->pTab) ? 0 : sqlite3PrimaryKeyIndex(pRow->pTab);
  int nField = pKey ? pKey->nKeyCol : 1, regRecord = pParse->nMem + 1;
  pParse->nMem += 1 + nField;
  for(int i=0; i<nField; i++){
    int iOffset = pKey ? 1 + sqlite3TableColumnToStorage(pRow->pTab, pKey->aiColumn[i]) : 0;
    sqlite3VdbeAddOp2(v, OP_Copy, pRow->regNewRowid + iOffset, regRecord + 1 + i);
  }
  sqlite3VdbeAddOp3(v, OP_MakeRecord, regRecord + 1, nField, regRecord);
  sqlite3VdbeAddOp3(v, OP_CursorLock, pRow->iCursor, regRecord, 3);
}

/* Precedes the OP_Delete of an update that assigns the rowid or the primary key, and skips it unless
** that changes. */
static void codeUnmovedRowTest(Parse *pParse, UpdatedRow *pRow){
  Vdbe *v = pParse->pVdbe;
  int lblMoved = sqlite3VdbeMakeLabel(pParse);
  if( HasRowid(pRow->pTab) ){
    sqlite3VdbeAddOp3(v, OP_Ne, pRow->regOldRowid, lblMoved, pRow->regNewRowid);
  }else{
    codeIndexChangeTest(pParse, pRow, sqlite3PrimaryKeyIndex(pRow->pTab), lblMoved);
  }
  sqlite3VdbeAddOp3(v, OP_Delete, pRow->iCursor, OPFLAG_ISUPDATE|OPFLAG_ISNOOP, pRow->regNewRowid);
  sqlite3VdbeAppendP4(v, pRow->pTab, P4_TABLE);
  int addrUnmoved = sqlite3VdbeAddOp0(v, OP_Goto);
  sqlite3VdbeResolveLabel(v, lblMoved);
  codeNewKey(pParse, pRow);
  sqlite3VdbeChangeP2(v, addrUnmoved, sqlite3VdbeCurrentAddr(v)+1);
}
