/* Compiles the dispatcher: the one sub-program of a statement that runs its queued events. */

/* The dispatcher while it is compiled. */
typedef struct Dispatcher {
  Parse parse;
  int regImage;  /* The row image of the current event */
  int regChild;  /* The image of a child that a check has found */
  int regCheck;  /* The arguments of KEY_OP_VIOLATION */
  int regReturn; /* The return address of a parent check */
  int lblNext;
} Dispatcher;

static void codeViolation(Dispatcher *p, KeyHandler *pHandler){
  codeEventRecord(&p->parse, pHandler, p->regImage, p->regCheck+1);
  codeKeyOp(&p->parse, KEY_OP_VIOLATION, p->regCheck, 0, pHandler);
}

static void codeParentCheckCall(Dispatcher *p, QueuedKey *pKey, int eCheck){
  KeyHandler *pCheck = getParentCheck(&p->parse, pKey);
  if( !pCheck ) return;
  if( !pCheck->lblCheck ) pCheck->lblCheck = sqlite3VdbeMakeLabel(&p->parse);
  sqlite3VdbeAddOp2(p->parse.pVdbe, OP_Integer, eCheck, p->regCheck);
  sqlite3VdbeAddOp2(p->parse.pVdbe, OP_Gosub, p->regReturn, pCheck->lblCheck);
}

static void codeParentCheck(Dispatcher *p, KeyHandler *pHandler){
  Parse *pParse = &p->parse;
  Vdbe *v = pParse->pVdbe;
  QueuedKey *pKey = pHandler->pKey;
  int lblOrphan = sqlite3VdbeMakeLabel(pParse), lblReport = sqlite3VdbeMakeLabel(pParse);
  int lblEnd = sqlite3VdbeMakeLabel(pParse);
  codeParentCheckCall(p, pKey, KEY_CHECK_IMMEDIATE);
  sqlite3VdbeGoto(v, p->lblNext);

  sqlite3VdbeResolveLabel(v, pHandler->lblCheck);
  codeKeyOp(pParse, KEY_OP_IF_DEFERRED, p->regCheck, lblReport, pHandler);
  codeChildSearch(pParse, pKey, p->regImage, p->regChild, lblEnd);
  /* Except under RESTRICT, another parent may have taken over the key value. */
  sqlite3VdbeAddOp2(v, OP_Integer, KEY_CHECK_RESTRICT, p->regCheck+1);
  sqlite3VdbeAddOp3(v, OP_Eq, p->regCheck, lblOrphan, p->regCheck+1);
  codeParentLookup(pParse, pKey, p->regImage, 0, lblOrphan);
  sqlite3VdbeGoto(v, lblEnd);
  /* The lock waits for a transaction that is deleting the child. The second seek counts as a read, which
  ** outlasts the lock if the statement fails. */
  sqlite3VdbeResolveLabel(v, lblOrphan);
  codeRowSeek(pParse, pKey->pFKey->pFrom, p->regChild, BTREE_KEY_SHARE, lblReport);
  codeRowSeek(pParse, pKey->pFKey->pFrom, p->regChild, 0, lblReport);
  sqlite3VdbeResolveLabel(v, lblReport);
  codeViolation(p, pHandler);
  sqlite3VdbeResolveLabel(v, lblEnd);
  sqlite3VdbeAddOp1(v, OP_Return, p->regReturn);
}

/* Checks the current value of the row, unless that has been deleted. */
static void codeChildCheck(Dispatcher *p, KeyHandler *pHandler){
  Parse *pParse = &p->parse;
  Vdbe *v = pParse->pVdbe;
  QueuedKey *pKey = pHandler->pKey;
  int lblOrphan = sqlite3VdbeMakeLabel(pParse);
  int iCursor = codeRowSeek(pParse, pHandler->pTab, p->regImage, 0, p->lblNext);
  for(int i=0; i<pKey->pFKey->nCol; i++){
    int iCol = getChildColumn(pKey, i);
    codeColumnLoad(pParse, pHandler->pTab, iCursor, iCol, p->regImage);
    sqlite3VdbeAddOp2(v, OP_IsNull, p->regImage+getImageOffset(pHandler->pTab, iCol), p->lblNext);
  }
  codeParentLookup(pParse, pKey, p->regImage, 1, lblOrphan);
  sqlite3VdbeGoto(v, p->lblNext);
  sqlite3VdbeResolveLabel(v, lblOrphan);
  sqlite3VdbeAddOp2(v, OP_Integer, KEY_CHECK_DEFERRABLE, p->regCheck);
  codeViolation(p, pHandler);
}

static void codeKeyAction(Dispatcher *p, QueuedKey *pKey, int isUpdate){
  Parse *pParse = &p->parse;
  Vdbe *v = pParse->pVdbe;
  Table *pTab = pKey->pParent;
  FKey *pFKey = pKey->pFKey;
  int eAction = pFKey->aAction[isUpdate];
  int lblChanged = sqlite3VdbeMakeLabel(pParse), lblEnd = sqlite3VdbeMakeLabel(pParse);
  for(int i=0; pKey->pIndex && i<pFKey->nCol; i++){
    int iOffset = getImageOffset(pTab, getParentColumn(pKey, i));
    sqlite3VdbeAddOp2(v, OP_IsNull, p->regImage+iOffset, lblEnd);
  }
  if( isUpdate ){
    for(int i=0; i<pFKey->nCol; i++){
      /* As in PostgreSQL, 1.0 is a change from 1. Only SQLite's own collations hide one. */
      const char *zColl = pKey->pIndex ? pKey->pIndex->azColl[i] : "";
      int hidesChange = sqlite3StrICmp(zColl, "NOCASE")==0 || sqlite3StrICmp(zColl, "RTRIM")==0;
      CollSeq *pColl = hidesChange ? sqlite3LocateCollSeq(pParse, zColl) : 0;
      int iOffset = getImageOffset(pTab, getParentColumn(pKey, i));
      codeChangeTest(pParse, pTab, p->regImage, iOffset, pColl, lblChanged);
    }
    sqlite3VdbeGoto(v, lblEnd);
  }
  sqlite3VdbeResolveLabel(v, lblChanged);
  if( eAction==OE_None || eAction==OE_Restrict ){
    codeParentCheckCall(p, pKey, eAction==OE_None ? KEY_CHECK_DEFERRABLE : KEY_CHECK_RESTRICT);
  }else{
    /* fkActionTrigger() tests only whether its list of changes is NULL. */
    ExprList changes = {0};
    Trigger *pAction = fkActionTrigger(pParse, pTab, pFKey, isUpdate ? &changes : 0);
    if( pAction ){
      /* Its own test for a change uses the collation of the column, which the index can override. */
      sqlite3ExprDelete(pParse->db, pAction->pWhen);
      pAction->pWhen = 0;
      sqlite3CodeRowTriggerDirect(pParse, pAction, pTab, p->regImage, OE_Abort, lblEnd);
      if( pParse->nErr==0 ) sqlite3VdbeGetLastOp(v)->p4.pProgram->token = &actionToken;
    }
    /* The default can be the removed value, and a trigger can skip a child. */
    if( eAction==OE_SetDflt || fkTriggersExist(pParse, pFKey, isUpdate) ){
      codeParentCheckCall(p, pKey, eAction==OE_SetDflt ? KEY_CHECK_IMMEDIATE : KEY_CHECK_DEFERRABLE);
    }
  }
  sqlite3VdbeResolveLabel(v, lblEnd);
}

static void codeHandler(Dispatcher *p, KeyHandler *pHandler){
  pHandler->addr = sqlite3VdbeCurrentAddr(p->parse.pVdbe);
  switch( pHandler->eKind ){
    case HANDLER_PARENT_ROW:
      for(int i=0; i<pHandler->nKey && p->parse.nErr==0; i++){
        codeKeyAction(p, pHandler->apKey[i], pHandler->isUpdate);
      }
      break;
    case HANDLER_PARENT_CHECK:
      codeParentCheck(p, pHandler);
      break;
    case HANDLER_CHILD_CHECK:
      codeChildCheck(p, pHandler);
      break;
    case HANDLER_FUNCTION:
      tenureCodeQueuedCall(&p->parse, pHandler->pTrigger, pHandler->event, p->regImage);
      break;
    case HANDLER_TRIGGER:
      sqlite3CodeRowTriggerDirect(
          &p->parse, pHandler->pTrigger, pHandler->pTab, p->regImage, pHandler->orconf, p->lblNext);
      break;
  }
  sqlite3VdbeGoto(p->parse.pVdbe, p->lblNext);
}

/* Returns the largest number of columns of a table at either end of a key, or with a trigger. */
static int findMaxColumnCount(sqlite3 *db){
  int nCol = 0;
  for(int iDb=0; iDb<db->nDb; iDb++){
    Schema *pSchema = db->aDb[iDb].pSchema;
    for(HashElem *pItem=sqliteHashFirst(&pSchema->trigHash); pItem; pItem=sqliteHashNext(pItem)){
      Table *pTab = sqlite3HashFind(&pSchema->tblHash, ((Trigger*)sqliteHashData(pItem))->table);
      if( pTab ) nCol = MAX(nCol, pTab->nCol);
    }
    for(HashElem *pItem=sqliteHashFirst(&pSchema->fkeyHash); pItem; pItem=sqliteHashNext(pItem)){
      FKey *pFKey = sqliteHashData(pItem);
      Table *pParent = sqlite3HashFind(&pSchema->tblHash, pFKey->zTo);
      if( pParent ) nCol = MAX(nCol, pParent->nCol);
      for(; pFKey; pFKey=pFKey->pNextTo) nCol = MAX(nCol, pFKey->pFrom->nCol);
    }
  }
  return nCol;
}

/* Compiling an action adds the handlers of its own events, so a long chain of keys needs no recursion. */
static void codeDispatcher(Parse *pTop, KeyProgram *pProgram){
  Dispatcher dispatcher, *p = &dispatcher;
  Parse *pParse = &p->parse;
  sqlite3ParseObjectInit(pParse, pTop->db);
  pParse->pToplevel = pTop;
  pParse->prepFlags = pTop->prepFlags;
  Vdbe *v = sqlite3GetVdbe(pParse);
  if( v ){
    int nRowReg = findMaxColumnCount(pTop->db) + 1;
    int lblEnd = sqlite3VdbeMakeLabel(pParse);
    p->regImage = allocateRegisters(pParse, 2*nRowReg);
    p->regChild = allocateRegisters(pParse, nRowReg);
    p->regCheck = allocateRegisters(pParse, 2);
    p->regReturn = allocateRegisters(pParse, 1);
    p->lblNext = sqlite3VdbeMakeLabel(pParse);
    sqlite3VdbeResolveLabel(v, p->lblNext);
    codeKeyOp(pParse, KEY_OP_DEQUEUE, p->regImage, lblEnd, 0);
    for(int i=0; i<pProgram->nHandler && pParse->nErr==0; i++){
      codeHandler(p, pProgram->apHandler[i]);
    }
    sqlite3VdbeResolveLabel(v, lblEnd);
    sqlite3VdbeAddOp0(v, OP_Halt);
    if( pParse->nTab>0xffff ) sqlite3ErrorMsg(pParse, "too many foreign keys in one statement");
  }
  transferParseError(pTop, pParse);
  if( v && pTop->nErr==0 ){
    SubProgram *pCode = pProgram->pDispatcher;
    pCode->aOp = sqlite3VdbeTakeOpArray(v, &pCode->nOp, &pTop->nMaxArg);
    pCode->nMem = pParse->nMem;
    pCode->nCsr = pParse->nTab;
    pCode->token = &dispatcherToken;
  }
  if( v ) sqlite3VdbeDelete(v);
  sqlite3ParseObjectReset(pParse);
}

/* Runs the events of a statement in a trigger, of a deletion by REPLACE, or with isStatementEnd all
** that are left. */
static void tenureCodeDispatch(Parse *pParse, int isStatementEnd){
  Vdbe *v = pParse->pVdbe, *pTop = sqlite3ParseToplevel(pParse)->pVdbe;
  KeyProgram *pProgram = pTop->pKeyProgram;
  if( pParse->nErr || !pProgram || isKeyAction(pParse) ) return;
  if( !pParse->hasKeyEvents && !(isStatementEnd && pProgram->pDispatcher) ) return;
  if( !pProgram->pDispatcher ){
    pProgram->pDispatcher = sqlite3DbMallocZero(pParse->db, sizeof(SubProgram));
    if( !pProgram->pDispatcher ) return;
    sqlite3VdbeLinkSubProgram(pTop, pProgram->pDispatcher);
  }
  int lblEnd = sqlite3VdbeMakeLabel(pParse);
  if( isStatementEnd ) pProgram->addrLastDispatch = sqlite3VdbeCurrentAddr(v);
  codeKeyOp(pParse, KEY_OP_START_DISPATCH, isStatementEnd, lblEnd, 0);
  sqlite3VdbeAddOp4(
      v, OP_Program, 0, lblEnd, ++pParse->nMem, (const char*)pProgram->pDispatcher, P4_SUBPROGRAM);
  sqlite3VdbeResolveLabel(v, lblEnd);
  if( isStatementEnd ) codeDispatcher(pParse, pProgram);
}

static FKey *findKeyBySignature(sqlite3 *db, const char *zSignature){
  Pgno childRoot = (Pgno)strtoul(zSignature, 0, 10);
  for(int iDb=0; iDb<db->nDb; iDb++){
    Hash *pTables = &db->aDb[iDb].pSchema->tblHash;
    for(HashElem *pItem=sqliteHashFirst(pTables); pItem; pItem=sqliteHashNext(pItem)){
      Table *pChild = sqliteHashData(pItem);
      if( !IsOrdinaryTable(pChild) || pChild->tnum!=childRoot ) continue;
      for(FKey *pFKey=pChild->u.tab.pFKey; pFKey; pFKey=pFKey->pNextFrom){
        Table *pParent = sqlite3HashFind(pTables, pFKey->zTo);
        char *zOther = pParent ? formatKeySignature(db, pFKey, pParent) : 0;
        int isMatch = zOther && strcmp(zOther, zSignature)==0;
        sqlite3DbFree(db, zOther);
        if( isMatch ) return pFKey;
      }
    }
  }
  return 0;
}

/* `PRAGMA tenure_check_key(signature)` runs the events in sqlite3.pDeferredEvents. Handler 0 checks a
** child of that key, and handler 1 a removed parent. */
static void tenureCodeDeferredCheck(Parse *pParse, const char *zSignature){
  if( sqlite3ReadSchema(pParse) ) return;
  FKey *pFKey = findKeyBySignature(pParse->db, zSignature);
  if( !pFKey ){
    sqlite3ErrorMsg(pParse, "cannot change the tables of a deferred foreign key while it is violated");
    pParse->rc = SQLITE_LOCKED;
    pParse->checkSchema = 1;
    return;
  }
  QueuedKey *pKey = getQueuedKey(pParse, pFKey);
  if( !pKey || !getChildCheck(pParse, pKey) || !getParentCheck(pParse, pKey) ) return;
  sqlite3CodeVerifySchema(pParse, sqlite3SchemaToIndex(pParse->db, pFKey->pFrom->pSchema));
  sqlite3VdbeReusable(pParse->pVdbe);
  pParse->hasKeyEvents = 1;
  tenureCodeDispatch(pParse, 1);
}
