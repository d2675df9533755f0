/* Compiles the creation of events where a statement writes a row. */

/* Only the program of a key's action has no name. */
static int isKeyAction(Parse *pParse){
  return pParse->pTrigCoded && !pParse->pTrigCoded->zName;
}

/* Returns whether the loops of this program, an action or the dispatcher, search for the children of a
** removed parent. Their reads need no validation: the lock on that parent excludes new children. */
static int isChildSearch(Parse *pParse){
  return isKeyAction(pParse) || (pParse->pToplevel && !pParse->pTrigCoded);
}

/* An event can fail the statement after it has written rows. */
static void requireDispatch(Parse *pParse){
  pParse->hasKeyEvents = 1;
  sqlite3MultiWrite(pParse);
  sqlite3MayAbort(pParse);
}

static void codeEnqueue(Parse *pParse, KeyHandler *pHandler, int regImage){
  int regRecord = allocateRegisters(pParse, 1);
  codeEventRecord(pParse, pHandler, regImage, regRecord);
  codeKeyOp(pParse, KEY_OP_ENQUEUE, regRecord, 0, pHandler);
  requireDispatch(pParse);
}

/* A key without a creation number is as old as the key before it in its table. */
static int getKeyAge(FKey *pFKey){
  while( pFKey && pFKey->iCreation==0 ) pFKey = pFKey->pNextFrom;
  return pFKey ? pFKey->iCreation : 0;
}

/* Adds pKey to the keys of pHandler, before those of the same age: SQLite lists the last definition first. */
static void addKeyInOrder(Parse *pParse, KeyHandler *pHandler, QueuedKey *pKey){
  int i, iAge = getKeyAge(pKey->pFKey);
  pHandler->apKey =
      sqlite3ArrayAllocate(pParse->db, pHandler->apKey, sizeof(QueuedKey*), &pHandler->nKey, &i);
  if( i<0 ) return;
  for(; i>0 && getKeyAge(pHandler->apKey[i-1]->pFKey)>=iAge; i--){
    pHandler->apKey[i] = pHandler->apKey[i-1];
  }
  pHandler->apKey[i] = pKey;
}

/* One event serves all keys to the row, since theirs would be adjacent. Returns its handler, if any. */
static KeyHandler *queueParentRow(Parse *pParse, Table *pTab, int regOld, int *aChange, int isMoved){
  Vdbe *v = pParse->pVdbe;
  KeyHandler *pHandler = 0;
  for(FKey *pFKey=sqlite3FkReferences(pTab); pFKey; pFKey=pFKey->pNextTo){
    if( aChange && !pParse->mayChangeAnyKey && !fkParentIsModified(pTab, pFKey, aChange, isMoved) ){
      continue;
    }
    QueuedKey *pKey = getQueuedKey(pParse, pFKey);
    if( !pKey ) continue;
    if( !pHandler ) pHandler = addKeyHandler(pParse, HANDLER_PARENT_ROW, pTab);
    if( !pHandler ) return 0;
    pKey->hasParentEvents = 1;
    addKeyInOrder(pParse, pHandler, pKey);
    for(int i=0; i<pFKey->nCol; i++){
      int iOffset = getImageOffset(pTab, getParentColumn(pKey, i));
      addEventValue(pParse, pHandler, iOffset);
      if( aChange ) addEventValue(pParse, pHandler, iOffset+pTab->nCol+1);
    }
  }
  if( !pHandler ) return 0;
  int lblChanged = sqlite3VdbeMakeLabel(pParse), lblEnd = sqlite3VdbeMakeLabel(pParse);
  if( aChange ){
    pHandler->isUpdate = 1;
    for(int i=0; i<pHandler->nValue; i+=2){
      codeChangeTest(pParse, pTab, regOld, pHandler->aiOffset[i], 0, lblChanged);
    }
    sqlite3VdbeGoto(v, lblEnd);
  }
  sqlite3VdbeResolveLabel(v, lblChanged);
  codeEnqueue(pParse, pHandler, regOld);
  sqlite3VdbeResolveLabel(v, lblEnd);
  return pHandler;
}

/* The write of a child, as one of its keys sees it. */
typedef struct ChildWrite {
  int regOld;     /* The old row image, or 0 for an insert */
  int regNew;
  int isAssigned; /* The statement assigns a column of the key */
  int isMoved;    /* The statement assigns a column of the row's identity */
} ChildWrite;

static void queueChildCheck(Parse *pParse, FKey *pFKey, ChildWrite write){
  Vdbe *v = pParse->pVdbe;
  Table *pTab = pFKey->pFrom;
  QueuedKey *pKey = getQueuedKey(pParse, pFKey);
  KeyHandler *pHandler = pKey ? getChildCheck(pParse, pKey) : 0;
  if( !pHandler ) return;
  int isOwnAction = isKeyAction(pParse)
      && (pParse->pTrigCoded==pFKey->apTrigger[0] || pParse->pTrigCoded==pFKey->apTrigger[1]);
  pKey->hasChildUpdates |= write.regOld!=0;
  /* An UPDATE can move a row to the identity of one that it has yet to visit. */
  pKey->nChildWrite += write.isMoved || (pParse->pTrigCoded && !isOwnAction) ? 2 : 1;

  int regArgs = allocateRegisters(pParse, 3);
  int lblChanged = sqlite3VdbeMakeLabel(pParse), lblCheck = sqlite3VdbeMakeLabel(pParse);
  int lblMissing = sqlite3VdbeMakeLabel(pParse), lblWrite = sqlite3VdbeMakeLabel(pParse);
  int lblEnd = sqlite3VdbeMakeLabel(pParse);
  for(int i=0; i<pFKey->nCol; i++){
    int iOffset = getImageOffset(pTab, getChildColumn(pKey, i));
    sqlite3VdbeAddOp2(v, OP_IsNull, write.regNew+iOffset, lblEnd);
  }
  /* An unchanged value needs no new check, but an earlier one must follow the row. The key's own action
  ** always needs one, since the child's affinity can turn the new value into the old. */
  if( write.regOld && !isOwnAction ){
    for(int i=0; write.isAssigned && i<pFKey->nCol; i++){
      int iOffset = getImageOffset(pTab, getChildColumn(pKey, i));
      codeChangeTest(pParse, pTab, write.regOld, iOffset, 0, lblChanged);
    }
    if( pFKey->isNotValid ){
      /* PostgreSQL checks each row version that the transaction has written. Only an orphan can fail. */
      codeEventRecord(pParse, pHandler, write.isMoved ? write.regOld : write.regNew, regArgs);
      codeEventRecord(pParse, pHandler, write.regNew, regArgs+1);
      codeKeyOp(pParse, KEY_OP_IF_UPDATED, regArgs, lblChanged, pHandler);
    }
    if( !write.isMoved ) codeKeyOp(pParse, KEY_OP_IF_UNTRACKED, 0, lblEnd, pHandler);
    sqlite3VdbeAddOp2(v, OP_Integer, 0, regArgs+2);
    sqlite3VdbeGoto(v, lblWrite);
  }

  sqlite3VdbeResolveLabel(v, lblChanged);
  codeKeyOp(pParse, KEY_OP_IF_QUEUED, 0, lblCheck, pHandler);
  codeParentLookup(pParse, pKey, write.regNew, 1, lblMissing);
  sqlite3VdbeGoto(v, lblEnd);
  sqlite3VdbeResolveLabel(v, lblMissing);
  if( pParse->pToplevel || pParse->isMultiWrite || pKey->pParent==pTab ){
    requireDispatch(pParse);
  }else{
    /* An insert of one row fails before it writes, and so needs no statement journal. In PostgreSQL,
    ** it has waited for a concurrent duplicate by then. */
    codeKeyOp(pParse, KEY_OP_LOCK_NEW_KEYS, 0, 0, pHandler);
    sqlite3VdbeAddOp2(v, OP_Integer, KEY_CHECK_RESTRICT, regArgs);
    codeEventRecord(pParse, pHandler, write.regNew, regArgs+1);
    codeKeyOp(pParse, KEY_OP_VIOLATION, regArgs, 0, pHandler);
  }

  sqlite3VdbeResolveLabel(v, lblCheck);
  sqlite3VdbeAddOp2(v, OP_Integer, 1, regArgs+2);
  sqlite3VdbeResolveLabel(v, lblWrite);
  codeEventRecord(pParse, pHandler, write.regNew, regArgs+1);
  if( write.isMoved ){
    codeEventRecord(pParse, pHandler, write.regOld, regArgs);
  }else{
    sqlite3VdbeAddOp2(v, OP_SCopy, regArgs+1, regArgs);
  }
  codeKeyOp(pParse, KEY_OP_WRITE_CHILD, regArgs, 0, pHandler);
  sqlite3VdbeResolveLabel(v, lblEnd);
}

/* SQLite refuses only the writes that assign a key whose parent table or index is missing. */
static int hasParentKey(Parse *pParse, FKey *pFKey){
  Table *pParent = sqlite3HashFind(&pFKey->pFrom->pSchema->tblHash, pFKey->zTo);
  Index *pIndex = 0;
  int disablesTriggers = pParse->disableTriggers;
  pParse->disableTriggers = 1; /* Suppresses the error */
  int hasKey = pParent && !sqlite3FkLocateIndex(pParse, pParent, pFKey, &pIndex, 0);
  pParse->disableTriggers = disablesTriggers;
  return hasKey;
}

/* Queues the checks from the oldest key of pTab to the newest, which is the reverse of SQLite's list. */
static void queueChildChecks(Parse *pParse, Table *pTab, int *aChange, ChildWrite write){
  for(FKey *pPrevious=0, *pFKey; pPrevious!=pTab->u.tab.pFKey; pPrevious=pFKey){
    for(pFKey=pTab->u.tab.pFKey; pFKey->pNextFrom!=pPrevious; pFKey=pFKey->pNextFrom){}
    write.isAssigned =
        !aChange || pParse->mayChangeAnyKey || fkChildIsModified(pTab, pFKey, aChange, write.isMoved);
    if( write.isAssigned || hasParentKey(pParse, pFKey) ) queueChildCheck(pParse, pFKey, write);
  }
}

/* Precedes the insertion of the row at regNew. */
static void tenureQueueInsert(Parse *pParse, Table *pTab, int regNew){
  queueChildChecks(pParse, pTab, 0, (ChildWrite){.regNew = regNew});
}

/* Follows the deletion of the row at regOld, or its update if aChange is not NULL. As in PostgreSQL,
** the row's events as a parent precede those as a child. */
static void tenureQueueChange(Parse *pParse, Table *pTab, int regOld, int *aChange, int isMoved){
  if( !IsOrdinaryTable(pTab) ) return;
  pParse->pParentEvent = queueParentRow(pParse, pTab, regOld, aChange, isMoved);
  pParse->regParentEvent = regOld;
  if( aChange ){
    ChildWrite write = {.regOld = regOld, .regNew = regOld+pTab->nCol+1, .isMoved = isMoved};
    queueChildChecks(pParse, pTab, aChange, write);
  }
}

/* Returns whether an UPDATE of pTab can delete a parent by REPLACE. That row's actions can change the
** updated row after its new values were computed. */
static int tenureMayReplaceParent(Parse *pParse, Table *pTab, int onError){
  sqlite3 *db = pParse->db;
  if( !db->usesKeyQueue || !(db->flags & SQLITE_ForeignKeys) ) return 0;
  int mayReplace = (onError==OE_Default ? pTab->keyConf : onError)==OE_Replace;
  for(Index *pIndex=pTab->pIndex; pIndex && onError==OE_Default; pIndex=pIndex->pNext){
    mayReplace |= pIndex->onError==OE_Replace;
  }
  return mayReplace && IsOrdinaryTable(pTab) && sqlite3FkReferences(pTab);
}

/* A BEFORE trigger or REPLACE may have changed the row since the image at regOld was loaded. */
static void tenureReloadKeyColumns(Parse *pParse, Table *pTab, int iCursor, int regOld){
  u32 mask = pParse->db->usesKeyQueue ? sqlite3FkOldmask(pParse, pTab) : 0;
  for(int iCol=0; iCol<pTab->nCol; iCol++){
    if( iCol!=pTab->iPKey && (mask & COLUMN_MASK(iCol))==COLUMN_MASK(iCol) ){
      codeColumnLoad(pParse, pTab, iCursor, iCol, regOld);
    }
  }
}

typedef struct PointerSet {
  int n;
  void **a;
} PointerSet;

static void addPointer(sqlite3 *db, PointerSet *pSet, void *pointer){
  int i;
  for(i=0; i<pSet->n; i++){
    if( pSet->a[i]==pointer ) return;
  }
  pSet->a = sqlite3ArrayAllocate(db, pSet->a, sizeof(void*), &pSet->n, &i);
  if( i>=0 ) pSet->a[i] = pointer;
}

/* Returns the tables that the events of pHandler can reach through actions and RESTRICT keys. */
static PointerSet listReachableTables(sqlite3 *db, KeyHandler *pHandler){
  PointerSet tables = {0};
  for(int i=0; i<pHandler->nKey; i++){
    FKey *pFKey = pHandler->apKey[i]->pFKey;
    if( pFKey->aAction[pHandler->isUpdate]!=OE_None ) addPointer(db, &tables, pFKey->pFrom);
  }
  for(int i=0; i<tables.n; i++){
    for(FKey *pFKey=sqlite3FkReferences(tables.a[i]); pFKey; pFKey=pFKey->pNextTo){
      if( pFKey->aAction[0]!=OE_None || pFKey->aAction[1]!=OE_None ){
        addPointer(db, &tables, pFKey->pFrom);
      }
    }
  }
  return tables;
}

static int usesTable(sqlite3 *db, VdbeOp *pOp, Table *pTab){
  Pgno root = pOp->opcode==OP_Clear ? pOp->p1 : pOp->p2;
  if( db->aDb[pOp->opcode==OP_Clear ? pOp->p2 : pOp->p3].pSchema!=pTab->pSchema ) return 0;
  for(Index *pIndex=pTab->pIndex; pIndex; pIndex=pIndex->pNext){
    if( pIndex->tnum==root ) return 1;
  }
  return pTab->tnum==root;
}

/* Returns whether pProgram, or a trigger that it fires, uses a table that the events of pHandler reach. */
static int dependsOnEvents(sqlite3 *db, SubProgram *pProgram, KeyHandler *pHandler){
  PointerSet tables = listReachableTables(db, pHandler), programs = {0};
  int isDependent = 0;
  addPointer(db, &programs, pProgram);
  for(int i=0; i<programs.n; i++){
    pProgram = programs.a[i];
    for(int iOp=0; iOp<pProgram->nOp && !isDependent; iOp++){
      VdbeOp *pOp = &pProgram->aOp[iOp];
      switch( pOp->opcode ){
        case OP_Program:
          addPointer(db, &programs, pOp->p4.pProgram);
          break;
        case OP_OpenRead: case OP_OpenWrite: case OP_ReopenIdx: case OP_Clear:
          for(int j=0; j<tables.n; j++) isDependent |= usesTable(db, pOp, tables.a[j]);
      }
    }
  }
  sqlite3DbFree(db, tables.a);
  sqlite3DbFree(db, programs.a);
  return isDependent;
}

/* Queues an AFTER trigger of the row at regOld that must see the result of the row's actions. Returns
** false for any other trigger, which runs at once. */
static int tenureQueueTrigger(Parse *pParse, Trigger *pTrigger, Table *pTab, int regOld, int orconf){
  KeyHandler *pRow = pParse->regParentEvent==regOld ? pParse->pParentEvent : 0;
  if( !pRow || pTrigger->tr_tm!=TRIGGER_AFTER || pTrigger->op==TK_INSERT ) return 0;
  TriggerPrg *pCode = getRowTrigger(pParse, pTrigger, pTab, orconf);
  if( pParse->nErr || !dependsOnEvents(pParse->db, pCode->pProgram, pRow) ) return 0;
  KeyHandler *pHandler = addKeyHandler(pParse, HANDLER_TRIGGER, pTab);
  if( !pHandler ) return 0;
  pHandler->pTrigger = pTrigger;
  pHandler->orconf = orconf;
  getKeyProgram(pParse)->hasTriggerEvents = 1;
  for(int isNew=0; isNew<=pRow->isUpdate; isNew++){
    int iBase = isNew * (pTab->nCol+1);
    /* The mask omits the rowid, and an event needs at least one value. Of a table without rowids, a DELETE
    ** loads only that register, and an UPDATE only the primary key. */
    addEventValue(pParse, pHandler, pRow->isUpdate ? iBase + getImageOffset(pTab, getIdentityColumn(pTab, 0)) : 0);
    for(int iCol=0; iCol<pTab->nCol; iCol++){
      if( (pCode->aColmask[isNew] & COLUMN_MASK(iCol))==COLUMN_MASK(iCol) ){
        addEventValue(pParse, pHandler, iBase + getImageOffset(pTab, iCol));
      }
    }
  }
  codeEnqueue(pParse, pHandler, regOld);
  return 1;
}
