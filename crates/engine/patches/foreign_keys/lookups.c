/* Compiles the searches for a key's parent and children. */

/* Seeks the unique key in regKey through pIndex, or the rowid if that is NULL, and jumps to lblMissing
** unless it exists. Returns the cursor, which stays open for the next seek. */
static int codeUniqueSeek(
  Parse *pParse, Table *pTab, Index *pIndex, int regKey, int hints, int lblMissing
){
  Vdbe *v = pParse->pVdbe;
  int iCursor = pParse->nTab++;
  int iDb = sqlite3SchemaToIndex(pParse->db, pTab->pSchema);
  int addrOnce = sqlite3VdbeAddOp0(v, OP_Once);
  if( pIndex ){
    sqlite3VdbeAddOp3(v, OP_OpenRead, iCursor, pIndex->tnum, iDb);
    sqlite3VdbeSetP4KeyInfo(pParse, pIndex);
  }else{
    sqlite3OpenTable(pParse, iCursor, iDb, pTab, OP_OpenRead);
  }
  sqlite3VdbeChangeP5(v, hints);
  sqlite3VdbeJumpHere(v, addrOnce);
  if( pIndex ){
    sqlite3VdbeAddOp4(v, OP_Affinity, regKey, pIndex->nKeyCol, 0,
        sqlite3IndexAffinityStr(pParse->db, pIndex), pIndex->nKeyCol);
    sqlite3VdbeAddOp4Int(v, OP_NotFound, iCursor, lblMissing, regKey, pIndex->nKeyCol);
  }else{
    sqlite3VdbeAddOp2(v, OP_MustBeInt, regKey, lblMissing);
    sqlite3VdbeAddOp3(v, OP_NotExists, iCursor, lblMissing, regKey);
  }
  return iCursor;
}

/* Like codeUniqueSeek(), for the row of pTab whose identity is in the image at regImage. */
static int codeRowSeek(Parse *pParse, Table *pTab, int regImage, int hints, int lblMissing){
  int nCol = countIdentityColumns(pTab);
  int regKey = allocateRegisters(pParse, nCol);
  for(int i=0; i<nCol; i++){
    int iOffset = getImageOffset(pTab, getIdentityColumn(pTab, i));
    sqlite3VdbeAddOp2(pParse->pVdbe, OP_SCopy, regImage+iOffset, regKey+i);
  }
  Index *pIndex = HasRowid(pTab) ? 0 : sqlite3PrimaryKeyIndex(pTab);
  return codeUniqueSeek(pParse, pTab, pIndex, regKey, hints, lblMissing);
}

static void codeColumnLoad(Parse *pParse, Table *pTab, int iCursor, int iCol, int regImage){
  int regOut = regImage + getImageOffset(pTab, iCol);
  sqlite3ExprCodeGetColumnOfTable(pParse->pVdbe, pTab, iCursor, iCol, regOut);
}

/* Locks the parent that has the key value in the image at regImage, or jumps to lblMissing. The image
** is a child's if isChild is set, and else a former parent's. */
static void codeParentLookup(
  Parse *pParse, QueuedKey *pKey, int regImage, int isChild, int lblMissing
){
  Table *pParent = pKey->pParent;
  int iDb = sqlite3SchemaToIndex(pParse->db, pParent->pSchema);
  int regKey = allocateRegisters(pParse, pKey->pFKey->nCol);
  for(int i=0; i<pKey->pFKey->nCol; i++){
    int iCol = getParentColumn(pKey, i);
    int iOffset = isChild ? getImageOffset(pKey->pFKey->pFrom, getChildColumn(pKey, i))
                          : getImageOffset(pParent, iCol);
    sqlite3VdbeAddOp2(pParse->pVdbe, OP_SCopy, regImage+iOffset, regKey+i);
    if( pParse->db->xAuth ){
      sqlite3AuthReadCol(pParse, pParent->zName, pParent->aCol[iCol].zCnName, iDb);
    }
  }
  int iCursor = codeUniqueSeek(pParse, pParent, pKey->pIndex, regKey, BTREE_KEY_SHARE, lblMissing);
  if( HasRowid(pParent) || IsPrimaryKeyIndex(pKey->pIndex) ) return;

  /* That seek cannot derive a primary key from its entry, so it has locked nothing. Lock the row, and
  ** repeat the seek, since the key may have changed during a wait. */
  Index *pPrimary = sqlite3PrimaryKeyIndex(pParent);
  int regPrimary = allocateRegisters(pParse, pPrimary->nKeyCol);
  for(int i=0; i<pPrimary->nKeyCol; i++){
    int iField = sqlite3TableColumnToIndex(pKey->pIndex, pPrimary->aiColumn[i]);
    sqlite3VdbeAddOp3(pParse->pVdbe, OP_Column, iCursor, iField, regPrimary+i);
  }
  codeUniqueSeek(pParse, pParent, pPrimary, regPrimary, BTREE_KEY_SHARE, lblMissing);
  codeUniqueSeek(pParse, pParent, pKey->pIndex, regKey, BTREE_KEY_SHARE, lblMissing);
}

/* Searches a child of the parent whose image is at regParent. Stores its identity in the image at
** regChild, or jumps to lblMissing. */
static void codeChildSearch(
  Parse *pParse, QueuedKey *pKey, int regParent, int regChild, int lblMissing
){
  sqlite3 *db = pParse->db;
  Vdbe *v = pParse->pVdbe;
  Table *pChild = pKey->pFKey->pFrom;
  SrcList *pSrc = sqlite3SrcListAppend(pParse, 0, 0, 0);
  if( !pSrc ) return;
  int iCursor = pSrc->a[0].iCursor = pParse->nTab++;
  pSrc->a[0].zName = sqlite3DbStrDup(db, pChild->zName);
  pSrc->a[0].pSTab = pChild;
  pChild->nTabRef++;

  Expr *pWhere = 0;
  for(int i=0; i<pKey->pFKey->nCol; i++){
    int iParentCol = getParentColumn(pKey, i), iChildCol = getChildColumn(pKey, i);
    pWhere = sqlite3ExprAnd(pParse, pWhere, fkParentChildEq(pParse,
        exprTableRegister(pParse, pKey->pParent, regParent, iParentCol),
        sqlite3Expr(db, TK_ID, pChild->aCol[iChildCol].zCnName),
        pKey->pParent, iParentCol, pChild, iChildCol, pKey->pFKey->nCol>1));
  }
  NameContext context = {.pParse = pParse, .pSrcList = pSrc};
  if( pParse->nErr==0 ) sqlite3ResolveExprNames(&context, pWhere);

  int regFound = allocateRegisters(pParse, 1);
  sqlite3VdbeAddOp2(v, OP_Integer, 0, regFound);
  WhereInfo *pLoop = pParse->nErr ? 0 : sqlite3WhereBegin(pParse, pSrc, pWhere, 0, 0, 0, 0, 0);
  if( pLoop ){
    for(int i=0; i<countIdentityColumns(pChild); i++){
      codeColumnLoad(pParse, pChild, iCursor, getIdentityColumn(pChild, i), regChild);
    }
    sqlite3VdbeAddOp2(v, OP_Integer, 1, regFound);
    sqlite3VdbeGoto(v, sqlite3WhereBreakLabel(pLoop));
    sqlite3WhereEnd(pLoop);
  }
  while( iCursor<pParse->nTab ) sqlite3VdbeAddOp1(v, OP_Close, iCursor++);
  sqlite3VdbeAddOp2(v, OP_IfNot, regFound, lblMissing);
  sqlite3ExprDelete(db, pWhere);
  sqlite3SrcListDelete(db, pSrc);
}

/* Jumps to lblChanged if an update, whose row image is at regImage, changed the value at iOffset. */
static void codeChangeTest(
  Parse *pParse, Table *pTab, int regImage, int iOffset, CollSeq *pColl, int lblChanged
){
  int regOld = regImage + iOffset;
  sqlite3VdbeAddOp4(pParse->pVdbe, OP_Ne, regOld, lblChanged, regOld+pTab->nCol+1,
      (char*)(pColl ? pColl : pParse->db->pDfltColl), P4_COLLSEQ);
  sqlite3VdbeChangeP5(pParse->pVdbe, SQLITE_NULLEQ);
  if( iOffset==0 || pTab->aCol[sqlite3StorageColumnToTable(pTab, iOffset-1)].affinity!=SQLITE_AFF_REAL ) return;
  /* 0 equals -0, but their records differ. The cast gives equal numbers one representation. */
  Vdbe *v = pParse->pVdbe;
  int regRecords = pParse->nMem + 1, regValue = regRecords + 2;
  pParse->nMem += 3;
  for(int i=0; i<2; i++){
    sqlite3VdbeAddOp2(v, OP_Copy, regOld + i*(pTab->nCol+1), regValue);
    sqlite3VdbeAddOp2(v, OP_Cast, regValue, SQLITE_AFF_REAL);
    sqlite3VdbeAddOp3(v, OP_MakeRecord, regValue, 1, regRecords+i);
  }
  sqlite3VdbeAddOp3(v, OP_Ne, regRecords, lblChanged, regRecords+1);
}
