/* Runs the KEY_OP_* instructions, by calling `src/sqlite/key_hook.rs`. */

/* `RawEvent` in Rust. */
typedef struct KeyEvent {
  u32 iDepth;
  u32 iHandler;
  u32 nRecord;
  const u8 *aRecord;
} KeyEvent;

/* `Dequeued` in Rust. */
enum { DEQUEUED_NONE, DEQUEUED_EVENT, DEQUEUED_VIOLATION };

int tenure_enqueue_event(void **ppQueue, KeyEvent, _Bool isTrigger);
int tenure_write_child(void **ppQueue, void *pChecks, const KeyDescription*,
    KeyEvent oldRow, KeyEvent newRow, _Bool isChanged, _Bool isTracked, _Bool canLoseParent);
int tenure_find_queued_check(void *pQueue, KeyEvent, _Bool *pIsFound);
_Bool tenure_record_child_update(void *pChecks, const KeyDescription*, KeyEvent oldRow, KeyEvent newRow);
_Bool tenure_is_check_deferred(void *pChecks, const KeyDescription*, int eCheck);
int tenure_report_violation(
    void **ppQueue, void *pChecks, const KeyDescription*, KeyEvent, int eCheck, _Bool isChild);
_Bool tenure_start_dispatch(void *pQueue, u32 iDepth, _Bool isStatementEnd, _Bool hasTriggerEvents);
int tenure_dequeue_event(void *pQueue, KeyEvent*);
_Bool tenure_free_key_queue(void *pQueue);

void tenure_enable_key_queue(sqlite3 *db){
  db->usesKeyQueue = 1;
}

void tenure_set_deferred_checks(sqlite3 *db, void *pChecks, void *pEvents){
  db->pDeferredChecks = pChecks;
  db->pDeferredEvents = pEvents;
}

/* The next execution leaves the events at its end to tenure_release_events(), which must follow its reset. */
void tenure_hold_events(sqlite3_stmt *pStmt){
  KeyProgram *pProgram = ((Vdbe*)pStmt)->pKeyProgram;
  if( pProgram ) pProgram->holdsEvents = 1;
}

/* Unless isUndone, executes the statement from its last dispatch on. Returns the result of sqlite3_step(). */
int tenure_release_events(sqlite3_stmt *pStmt, _Bool isUndone){
  Vdbe *p = (Vdbe*)pStmt;
  KeyProgram *pProgram = p->pKeyProgram;
  if( !pProgram ) return SQLITE_DONE;
  void *pQueue = pProgram->pHeldQueue;
  pProgram->holdsEvents = pProgram->hasNewEvents = 0;
  pProgram->pHeldQueue = 0;
  if( !pQueue ) return SQLITE_DONE;
  if( isUndone ){
    tenure_free_key_queue(pQueue);
    return SQLITE_DONE;
  }
  /* The last instruction ends the prologue, which opens the transaction. Unlike sqlite3_step(), sqlite3Step() never
  ** compiles the statement again, which would repeat its writes. */
  VdbeOp *pStart = &p->aOp[p->nOp-1];
  assert( pStart->opcode==OP_Goto && pStart->p2==1 );
  pStart->p2 = pProgram->addrLastDispatch;
  p->pKeyQueue = pQueue;
  int rc = sqlite3Step(p);
  pStart->p2 = 1;
  if( p->pKeyQueue ) tenure_free_key_queue(p->pKeyQueue);
  p->pKeyQueue = 0;
  return rc;
}

_Bool tenure_has_held_events(sqlite3_stmt *pStmt){
  KeyProgram *pProgram = ((Vdbe*)pStmt)->pKeyProgram;
  return pProgram && pProgram->pHeldQueue;
}

_Bool tenure_has_indirect_events(sqlite3_stmt *pStmt){
  KeyProgram *pProgram = ((Vdbe*)pStmt)->pKeyProgram;
  return pProgram && pProgram->hasNewEvents;
}

/* Follows each execution. OR FAIL cannot keep rows whose events have not run. */
static void tenureResetKeyQueue(Vdbe *p){
  if( tenure_free_key_queue(p->pKeyQueue) && p->errorAction==OE_Fail ) p->errorAction = OE_Abort;
  p->pKeyQueue = 0;
}

/* Returns the frame depth of the statement whose queue the running program uses. The dispatcher and
** the actions that it calls use that of their caller. */
static u32 getStatementDepth(Vdbe *p){
  VdbeFrame *pFrame = p->pFrame;
  if( !pFrame ) return 0;
  if( pFrame->token==&dispatcherToken ) return p->nFrame - 1;
  return pFrame->token==&actionToken ? p->nFrame - 2 : p->nFrame;
}

static KeyEvent createEvent(Vdbe *p, VdbeOp *pOp, Mem *pRecord){
  return (KeyEvent){getStatementDepth(p), pOp->p3, pRecord->n, (const u8*)pRecord->z};
}

/* Copies the values of pEvent into the row image at aImage. */
static int loadEvent(Vdbe *p, KeyEvent *pEvent, KeyHandler *pHandler, Mem *aImage){
  u32 nHeader, serialType;
  const u8 *pType = pEvent->aRecord + getVarint32(pEvent->aRecord, nHeader);
  const u8 *pData = pEvent->aRecord + nHeader;
  for(int i=0; i<pHandler->nValue; i++){
    Mem *pValue = &aImage[pHandler->aiOffset[i]];
    pType += getVarint32(pType, serialType);
    memAboutToChange(p, pValue);
    sqlite3VdbeMemSetNull(pValue);
    sqlite3VdbeSerialGet(pData, serialType, pValue);
    pValue->enc = ENC(pValue->db);
    if( (pValue->flags & MEM_Ephem) && sqlite3VdbeMemMakeWriteable(pValue) ) return SQLITE_NOMEM;
    pData += sqlite3VdbeSerialTypeLen(serialType);
  }
  return SQLITE_OK;
}

static int reportKeyViolation(Vdbe *p, KeyDescription *pKey){
  if( pKey->zName ){
    sqlite3VdbeError(
        p, "FOREIGN KEY constraint failed: \"%w\" of table \"%w\"", pKey->zName, pKey->zTable);
  }else{
    sqlite3VdbeError(p, "FOREIGN KEY constraint failed: table \"%s\"", pKey->zTable);
  }
  p->errorAction = OE_Abort;
  return SQLITE_CONSTRAINT_FOREIGNKEY;
}

static int isKeyTracked(QueuedKey *pKey){
  return pKey->hasChildUpdates && pKey->nChildWrite>1;
}

/* Sets *pIsFound if a statement other than p has queued the check of pKey for the row whose identity is in oldRow.
** A held queue has no such check, since the parts of a WITH postpone theirs. */
static int findOuterCheck(Vdbe *p, QueuedKey *pKey, KeyEvent oldRow, _Bool *pIsFound){
  int rc = SQLITE_OK, nLeft = p->db->nVdbeActive;
  for(Vdbe *v=p->db->pVdbe; v && nLeft>1 && !rc; v=v->pVNext){
    if( v==p || v->eVdbeState!=VDBE_RUN_STATE ) continue;
    nLeft--;
    for(QueuedKey *pOther=v->pKeyQueue ? v->pKeyProgram->pKeys : 0; pOther; pOther=pOther->pNext){
      if( !pOther->pChildCheck || strcmp(pOther->description.zSignature, pKey->description.zSignature) ) continue;
      oldRow.iHandler = pOther->pChildCheck->iIndex;
      rc = tenure_find_queued_check(v->pKeyQueue, oldRow, pIsFound);
    }
  }
  return rc;
}

/* aArg has the operands of KEY_OP_WRITE_CHILD. */
static int writeChild(Vdbe *p, VdbeOp *pOp, QueuedKey *pKey, void **ppQueue, Mem *aArg){
  if( ExpandBlob(aArg) || ExpandBlob(aArg+1) ) return SQLITE_NOMEM;
  KeyEvent oldRow = createEvent(p, pOp, aArg), newRow = createEvent(p, pOp, aArg+1);
  int isMoved = oldRow.nRecord!=newRow.nRecord || memcmp(oldRow.aRecord, newRow.aRecord, oldRow.nRecord);
  /* Another statement's check will not find a moved row. As in PostgreSQL, this statement then checks it. */
  _Bool needsCheck = aArg[2].u.i;
  int rc = isMoved && !needsCheck ? findOuterCheck(p, pKey, oldRow, &needsCheck) : SQLITE_OK;
  return rc ? rc : tenure_write_child(ppQueue, p->db->pDeferredChecks, &pKey->description, oldRow, newRow,
      needsCheck, isKeyTracked(pKey), pKey->hasParentEvents);
}

/* Sets *pJump to the address of the next instruction, unless that follows pOp. */
static int tenureRunKeyOp(Vdbe *p, VdbeOp *pOp, int *pJump){
  KeyProgram *pProgram = p->pKeyProgram;
  KeyHandler *pHandler = pProgram->apHandler[pOp->p3];
  QueuedKey *pKey = pHandler->pKey;
  void *pChecks = p->db->pDeferredChecks;
  void **ppQueue = p->db->pDeferredEvents ? &p->db->pDeferredEvents : &p->pKeyQueue;
  Mem *aArg = &p->aMem[pOp->p1];
  int rc = SQLITE_OK, isJump = 0;
  switch( pOp->p5 ){
    case KEY_OP_ENQUEUE:
      pProgram->hasNewEvents = 1;
      if( ExpandBlob(aArg) ) return SQLITE_NOMEM;
      return tenure_enqueue_event(ppQueue, createEvent(p, pOp, aArg), pHandler->eKind==HANDLER_TRIGGER);
    case KEY_OP_WRITE_CHILD:
      return writeChild(p, pOp, pKey, ppQueue, aArg);
    case KEY_OP_IF_QUEUED:
      isJump = pKey->hasParentEvents
          || tenure_is_check_deferred(pChecks, &pKey->description, KEY_CHECK_DEFERRABLE);
      break;
    case KEY_OP_IF_UNTRACKED:
      isJump = !isKeyTracked(pKey);
      break;
    case KEY_OP_IF_UPDATED:
      if( ExpandBlob(aArg) || ExpandBlob(aArg+1) ) return SQLITE_NOMEM;
      isJump = tenure_record_child_update(
          pChecks, &pKey->description, createEvent(p, pOp, aArg), createEvent(p, pOp, aArg+1));
      break;
    case KEY_OP_LOCK_NEW_KEYS:
      return lockAbsentKeys(p->db->aDb[0].pBt);
    case KEY_OP_IF_DEFERRED:
      isJump = tenure_is_check_deferred(pChecks, &pKey->description, aArg->u.i);
      break;
    case KEY_OP_VIOLATION:
      if( ExpandBlob(aArg+1) ) return SQLITE_NOMEM;
      rc = tenure_report_violation(ppQueue, pChecks, &pKey->description,
          createEvent(p, pOp, aArg+1), aArg->u.i, pHandler->eKind==HANDLER_CHILD_CHECK);
      return rc==SQLITE_CONSTRAINT ? reportKeyViolation(p, &pKey->description) : rc;
    case KEY_OP_START_DISPATCH:
      if( pProgram->holdsEvents && pOp->p1 ) SWAP(void*, pProgram->pHeldQueue, *ppQueue);
      isJump = !*ppQueue
          || !tenure_start_dispatch(*ppQueue, p->nFrame, pOp->p1, pProgram->hasTriggerEvents);
      break;
    case KEY_OP_DEQUEUE: {
      KeyEvent event = {.iDepth = getStatementDepth(p)};
      int eResult = tenure_dequeue_event(*ppQueue, &event);
      isJump = eResult==DEQUEUED_NONE;
      if( isJump ) break;
      pHandler = pProgram->apHandler[event.iHandler];
      if( eResult==DEQUEUED_VIOLATION ) return reportKeyViolation(p, &pHandler->pKey->description);
      *pJump = pHandler->addr;
      return loadEvent(p, &event, pHandler, aArg);
    }
  }
  if( isJump ) *pJump = pOp->p2;
  return rc;
}
