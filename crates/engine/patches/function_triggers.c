/* Compiles the calls of PostgreSQL's triggers. `procedural/trigger.rs` of the translator describes their stubs, and
** `procedural/calls.rs` has the SQL functions that are called here. A row image is as in `foreign_keys/program.c`. */

#define STUB_PREFIX "tenure trigger "
#define STUB_NAME_OFFSET (sizeof(STUB_PREFIX) - 1 + 14)

/* The bits of `pg_trigger.tgtype`. */
enum { TG_ROW = 1, TG_BEFORE = 2, TG_INSERT = 4, TG_DELETE = 8, TG_UPDATE = 16, TG_INSTEAD = 64 };

/* `TriggerOutcome::Unchanged` in Rust. A skipped row is 0. */
#define TRIGGER_ROW_UNCHANGED 1

/* An imported trigger, or one of an earlier release, can have such a name too. Only a stub starts with
** `SELECT RAISE(IGNORE), function`. */
static int isStub(Trigger *p){
  if( !p->zName || strncmp(p->zName, STUB_PREFIX, sizeof(STUB_PREFIX)-1)!=0 || strlen(p->zName)<=STUB_NAME_OFFSET ) return 0;
  if( !p->step_list || p->step_list->op!=TK_SELECT ) return 0;
  ExprList *pResults = p->step_list->pSelect->pEList;
  return pResults->nExpr==2 && pResults->a[0].pExpr->op==TK_RAISE;
}

/* Returns whether the list at p has a BEFORE trigger in SQLite's syntax. */
static int hasOwnBeforeTrigger(Trigger *p){
  while( p && (isStub(p) || p->tr_tm!=TRIGGER_BEFORE) ) p = p->pNext;
  return p!=0;
}

static int getOperationBit(int op){
  return op==TK_INSERT ? TG_INSERT : op==TK_DELETE ? TG_DELETE : TG_UPDATE;
}

static int getStubType(Trigger *p){
  return sqlite3Atoi(p->zName + sizeof(STUB_PREFIX) - 1);
}

static int findAssignedColumn(Walker *pWalker, Expr *pExpr){
  ExprList *pChanges = pWalker->u.pGroupBy;
  if( pExpr->op!=TK_COLUMN ) return WRC_Continue;
  int iCol = pExpr->iColumn<0 ? pExpr->y.pTab->iPKey : pExpr->iColumn;
  for(int i=0; iCol>=0 && i<pChanges->nExpr; i++){
    if( !pChanges->a[i].fg.bUsed && sqlite3ColumnIndex(pExpr->y.pTab, pChanges->a[i].zEName)==iCol ) return WRC_Abort;
  }
  return WRC_Continue;
}

/* Returns whether PostgreSQL would compute a generated column in the stub's UPDATE OF again. With a BEFORE UPDATE
** trigger for each row, it computes all of them. */
static int hasRecomputedColumn(Trigger *pStub, ExprList *pChanges){
  const int beforeRowUpdate = TG_ROW|TG_BEFORE|TG_UPDATE;
  Table *pTab = sqlite3HashFind(&pStub->pTabSchema->tblHash, pStub->table);
  Walker finder = {.xExprCallback = findAssignedColumn, .u.pGroupBy = pChanges};
  for(int i=0; i<pStub->pColumns->nId; i++){
    int iCol = sqlite3ColumnIndex(pTab, pStub->pColumns->a[i].zName);
    if( iCol<0 || !(pTab->aCol[iCol].colFlags & COLFLAG_GENERATED) ) continue;
    for(Trigger *p=pTab->pTrigger; p; p=p->pNext){
      if( isStub(p) && (getStubType(p) & beforeRowUpdate)==beforeRowUpdate ) return 1;
    }
    if( sqlite3WalkExpr(&finder, sqlite3ColumnExpr(pTab, &pTab->aCol[iCol])) ) return 1;
  }
  return 0;
}

/* Returns TRIGGER_BEFORE or TRIGGER_AFTER, or 0 if the stub does not fire for this kind of event. */
static int getStubTiming(Trigger *p, int op, ExprList *pChanges, int isRow){
  int type = getStubType(p);
  if( !(type & getOperationBit(op)) || (type & TG_ROW)!=isRow ) return 0;
  if( op==TK_UPDATE && !checkColumnOverlap(p->pColumns, pChanges) && !hasRecomputedColumn(p, pChanges) ) return 0;
  return type & (TG_BEFORE|TG_INSTEAD) ? TRIGGER_BEFORE : TRIGGER_AFTER;
}

/* Returns the stub of pTab whose name follows that of pPrevious, or without that the first. */
static Trigger *findNextStub(Table *pTab, Trigger *pPrevious){
  Trigger *pNext = 0;
  for(Trigger *p=pTab->pTrigger; p; p=p->pNext){
    if( isStub(p)
     && (!pPrevious || strcmp(p->zName+STUB_NAME_OFFSET, pPrevious->zName+STUB_NAME_OFFSET)>0)
     && (!pNext || strcmp(p->zName+STUB_NAME_OFFSET, pNext->zName+STUB_NAME_OFFSET)<0)
    ){
      pNext = p;
    }
  }
  return pNext;
}

static void codeFunctionCall(Parse *pParse, const char *zName, int regArgs, int nArg, int regOut){
  FuncDef *pFunction = sqlite3FindFunction(pParse->db, zName, -2, SQLITE_UTF8, 0);
  if( !pFunction ){
    sqlite3ErrorMsg(pParse, "no such function: %s", zName);
  }else if( sqlite3AuthCheck(pParse, SQLITE_FUNCTION, 0, zName, 0)==SQLITE_OK ){
    sqlite3VdbeAddFunctionCall(pParse, 0, regArgs, regOut, nArg, pFunction, 0);
  }
}

/* Calls zFunction for one event of pStub, and returns the register of the result. */
static int codeStubCall(Parse *pParse, const char *zFunction, Trigger *pStub, const StubEvent *pEvent){
  Vdbe *v = pParse->pVdbe;
  Table *pTab = pEvent->pTab;
  int regArgs = allocateRegisters(pParse, 3 + 2*pTab->nCol), regNext = regArgs + 3;
  sqlite3VdbeAddOp2(v, OP_Integer, sqlite3SchemaToIndex(pParse->db, pTab->pSchema), regArgs);
  sqlite3VdbeLoadString(v, regArgs+1, pStub->zName);
  sqlite3VdbeAddOp2(v, OP_Integer, getOperationBit(pEvent->op), regArgs+2);
  for(int isNew=pEvent->op==TK_INSERT; pEvent->isRow && isNew<=(pEvent->op!=TK_DELETE); isNew++){
    for(int iCol=0; iCol<pTab->nCol; iCol++, regNext++){
      if( isNew && pEvent->timing==TRIGGER_BEFORE && (pTab->aCol[iCol].colFlags & COLFLAG_GENERATED) ){
        sqlite3VdbeAddOp2(v, OP_Null, 0, regNext);
        continue;
      }
      sqlite3VdbeAddOp2(v, OP_Copy, pEvent->regImage + isNew*(pTab->nCol+1) + getImageOffset(pTab, iCol), regNext);
      if( pTab->aCol[iCol].affinity==SQLITE_AFF_REAL ) sqlite3VdbeAddOp1(v, OP_RealAffinity, regNext);
    }
  }
  int regOut = allocateRegisters(pParse, 1);
  codeFunctionCall(pParse, zFunction, regArgs, regNext-regArgs, regOut);
  return regOut;
}

/* Jumps to lblIgnore if the function skips the row, and otherwise stores the row that it has returned. */
static void codeBeforeRowCall(Parse *pParse, Trigger *pStub, const StubEvent *pEvent, int lblIgnore, int lblEnd){
  Vdbe *v = pParse->pVdbe;
  Table *pTab = pEvent->pTab;
  int regOutcome = codeStubCall(pParse, "tenure_fire_trigger", pStub, pEvent), regNumber = allocateRegisters(pParse, 1);
  sqlite3VdbeAddOp2(v, OP_IfNot, regOutcome, lblIgnore);
  if( pEvent->op==TK_DELETE ) return;
  sqlite3VdbeAddOp2(v, OP_Integer, TRIGGER_ROW_UNCHANGED, regNumber);
  sqlite3VdbeAddOp3(v, OP_Eq, regOutcome, lblEnd, regNumber);
  for(int iCol=0; iCol<pTab->nCol; iCol++){
    if( pTab->aCol[iCol].colFlags & COLFLAG_GENERATED ) continue;
    sqlite3VdbeAddOp2(v, OP_Integer, iCol, regNumber);
    int regColumn = pEvent->regImage + pTab->nCol + 1 + getImageOffset(pTab, iCol);
    codeFunctionCall(pParse, "tenure_trigger_value", regNumber, 1, regColumn);
  }
}

/* The call runs in order with the actions and checks of foreign keys. */
static void queueStubCall(Parse *pParse, Trigger *pStub, const StubEvent *pEvent){
  Table *pTab = pEvent->pTab;
  KeyHandler *pHandler = addKeyHandler(pParse, HANDLER_FUNCTION, pTab);
  if( !pHandler ) return;
  pHandler->pTrigger = pStub;
  pHandler->event = *pEvent;
  if( !pEvent->isRow ){
    /* An event needs at least one value. */
    addEventValue(pParse, pHandler, 0);
    codeEnqueue(pParse, pHandler, codeStubCall(pParse, "tenure_announce_trigger", pStub, pEvent));
    return;
  }
  for(int isNew=pEvent->op==TK_INSERT; isNew<=(pEvent->op!=TK_DELETE); isNew++){
    for(int iCol=0; iCol<pTab->nCol; iCol++){
      addEventValue(pParse, pHandler, isNew*(pTab->nCol+1) + getImageOffset(pTab, iCol));
    }
  }
  codeEnqueue(pParse, pHandler, pEvent->regImage);
}

static void tenureCodeQueuedCall(Parse *pParse, Trigger *pStub, StubEvent event, int regImage){
  event.regImage = regImage;
  codeStubCall(pParse, "tenure_fire_trigger", pStub, &event);
}

/* Compiles the triggers of one event, in the order of their names. */
static void tenureCodeFunctionTriggers(Parse *pParse, StubEvent event, ExprList *pChanges, int lblIgnore){
  Table *pTab = event.pTab;
  int mayChangeRowid = 0;
  if( pParse->disableTriggers || !(pParse->db->flags & SQLITE_EnableTrigger) ) return;
  for(Trigger *p=findNextStub(pTab, 0); p && !pParse->nErr; p=findNextStub(pTab, p)){
    if( getStubTiming(p, event.op, pChanges, event.isRow)!=event.timing ) continue;
    int isEarly = event.isRow && event.timing==TRIGGER_AFTER && strcmp(p->zName+STUB_NAME_OFFSET, "RI_Constraint")<0;
    if( isEarly!=event.isEarly ) continue;
    int lblEnd = sqlite3VdbeMakeLabel(pParse);
    if( p->pWhen ) sqlite3CodeRowTriggerDirect(pParse, p, pTab, event.regImage, OE_Default, lblEnd);
    if( event.timing==TRIGGER_AFTER ){
      queueStubCall(pParse, p, &event);
    }else if( event.isRow ){
      codeBeforeRowCall(pParse, p, &event, lblIgnore, lblEnd);
      mayChangeRowid = event.op!=TK_DELETE && pTab->iPKey>=0;
    }else{
      codeStubCall(pParse, "tenure_fire_trigger", p, &event);
    }
    sqlite3VdbeResolveLabel(pParse->pVdbe, lblEnd);
  }
  if( mayChangeRowid && !event.allowsNullKey ){
    char *zColumn = sqlite3MPrintf(pParse->db, "%s.%s", pTab->zName, pTab->aCol[pTab->iPKey].zCnName);
    sqlite3VdbeAddOp4(pParse->pVdbe, OP_HaltIfNull, SQLITE_CONSTRAINT_NOTNULL, OE_Abort,
        event.regImage+pTab->nCol+1, zColumn, P4_DYNAMIC);
    sqlite3VdbeChangeP5(pParse->pVdbe, P5_ConstraintNotNull);
  }
}

static void tenureCodeEarlyTriggers(Parse *pParse, Table *pTab, int op, ExprList *pChanges, int regImage){
  tenureCodeFunctionTriggers(pParse, (StubEvent){pTab, op, TRIGGER_AFTER, 1, regImage, 1}, pChanges, 0);
}

static void tenureCodeStatementTriggers(Parse *pParse, Table *pTab, int op, ExprList *pChanges, int timing){
  tenureCodeFunctionTriggers(pParse, (StubEvent){.pTab = pTab, .op = op, .timing = timing}, pChanges, 0);
}

/* Those of an upsert's UPDATE fire between the two of its INSERT. */
static void tenureCodeInsertStatementTriggers(Parse *pParse, Table *pTab, Upsert *pUpsert, int timing){
  if( timing==TRIGGER_BEFORE ) tenureCodeStatementTriggers(pParse, pTab, TK_INSERT, 0, timing);
  for(; pUpsert; pUpsert=pUpsert->pNextUpsert){
    if( pUpsert->isDoUpdate ) tenureCodeStatementTriggers(pParse, pTab, TK_UPDATE, pUpsert->pUpsertSet, timing);
  }
  if( timing==TRIGGER_AFTER ) tenureCodeStatementTriggers(pParse, pTab, TK_INSERT, 0, timing);
}

/* Returns whether a function can change the rows that an INSERT or an UPDATE writes. */
static int tenureHasBeforeFunction(Table *pTab, int op, ExprList *pChanges){
  for(Trigger *p=pTab->pTrigger; p; p=p->pNext){
    if( isStub(p) && getStubTiming(p, op, pChanges, 1)==TRIGGER_BEFORE ) return 1;
  }
  return 0;
}

/* Adds `column = column` for each other column, so that SQLite maintains every index and constraint. The new items
** have the flag bUsed, and do not count for UPDATE OF. */
static ExprList *tenureAssignAllColumns(Parse *pParse, SrcItem *pTarget, ExprList *pChanges){
  sqlite3 *db = pParse->db;
  Table *pTab = pTarget->pSTab;
  for(int iCol=0, nAssigned=pChanges->nExpr; pChanges && iCol<pTab->nCol; iCol++){
    const char *zName = pTab->aCol[iCol].zCnName;
    int isAssigned = pTab->aCol[iCol].colFlags & COLFLAG_GENERATED;
    for(int i=0; i<nAssigned; i++) isAssigned |= sqlite3StrICmp(pChanges->a[i].zEName, zName)==0;
    if( isAssigned ) continue;
    Expr *pQualifier = sqlite3Expr(db, TK_ID, pTarget->zAlias ? pTarget->zAlias : pTab->zName);
    Expr *pValue = sqlite3PExpr(pParse, TK_DOT, pQualifier, sqlite3Expr(db, TK_ID, zName));
    pChanges = sqlite3ExprListAppend(pParse, pChanges, pValue);
    if( pChanges ){
      pChanges->a[pChanges->nExpr-1].zEName = sqlite3DbStrDup(db, zName);
      pChanges->a[pChanges->nExpr-1].fg.bUsed = 1;
    }
  }
  return pChanges;
}
