/*
** Shows the engine a running program, and gives it private copies of the program's cursors.
** `src/sqlite/lookahead/ffi.rs` has the other half of the interface.
*/

enum Operation {
  RUN_IGNORE, RUN_STOP, RUN_GOTO, RUN_START_COROUTINE, RUN_YIELD, RUN_CONSTANT, RUN_COPY,
  RUN_IF_POSITIVE, RUN_COUNT_DOWN, RUN_COLUMN, RUN_ROWID,
  RUN_NULL_ROW, RUN_REWIND, RUN_STEP, RUN_SEEK_ROW, RUN_SEEK_INDEXED_ROW, RUN_SEEK_RANGE, RUN_TEST_RANGE, RUN_FIND,
  RUN_CHANGE_ENTRY
};

typedef struct Instruction {
  enum Operation eOperation;
  int p1, p2, p3;        /* A key starts at register p3 */
  int nField;            /* The number of registers in a key */
  u8 isForward;
  u8 isInclusive;        /* An equal entry is in the range. For RUN_FIND, it causes the jump */
} Instruction;

typedef struct CursorDescription {
  u8 isMain, hasRowidKeys, isPositioned;
} CursorDescription;

#define MAX_LOOKAHEAD_FIELD_COUNT 16

int tenure_look_ahead(sqlite3*, Vdbe*, int iAddress, int nInstruction);

/* Precedes an instruction, in sqlite3VdbeExec(). */
#define LOOK_AHEAD_IF(condition) \
  if( db->pLookaheadFlag && *db->pLookaheadFlag && (condition) \
   && (rc = tenure_look_ahead(db, p, (int)(pOp-aOp), p->nOp)) ) goto abort_due_to_error
#define LOOK_AHEAD() LOOK_AHEAD_IF(1)

void tenure_set_lookahead_flag(sqlite3 *db, const u8 *pFlag){
  db->pLookaheadFlag = pFlag;
}

u32 tenure_count_lookups(sqlite3 *db){
  return db->aDb[0].pBt->nLookup;
}

static enum Operation classifyOpcode(const Op *pOp){
  switch( pOp->opcode ){
    case OP_Halt: return pOp->p1==SQLITE_OK ? RUN_STOP : RUN_IGNORE;
    case OP_EndCoroutine: return RUN_STOP;
    case OP_Return: return pOp->p3 ? RUN_IGNORE : RUN_STOP;
    case OP_Goto: case OP_Once: return RUN_GOTO;
    case OP_InitCoroutine: return RUN_START_COROUTINE;
    case OP_Yield: return RUN_YIELD;
    case OP_Integer: case OP_Int64: case OP_String8: case OP_String: case OP_Variable: return RUN_CONSTANT;
    case OP_Copy: case OP_SCopy: case OP_IntCopy: return RUN_COPY;
    case OP_IfPos: return RUN_IF_POSITIVE;
    case OP_DecrJumpZero: return RUN_COUNT_DOWN;
    case OP_Column: return RUN_COLUMN;
    case OP_Rowid: case OP_IdxRowid: return RUN_ROWID;
    case OP_NullRow: return RUN_NULL_ROW;
    case OP_Rewind: case OP_Last: return RUN_REWIND;
    case OP_Next: case OP_Prev: return RUN_STEP;
    case OP_SeekRowid: case OP_NotExists: return RUN_SEEK_ROW;
    case OP_DeferredSeek: return RUN_SEEK_INDEXED_ROW;
    case OP_SeekGE: case OP_SeekGT: case OP_SeekLE: case OP_SeekLT: return RUN_SEEK_RANGE;
    case OP_IdxGE: case OP_IdxGT: case OP_IdxLE: case OP_IdxLT: return RUN_TEST_RANGE;
    case OP_Found: case OP_NotFound: case OP_NoConflict: return RUN_FIND;
    case OP_IdxDelete: case OP_IdxInsert: return RUN_CHANGE_ENTRY;
    default: return RUN_IGNORE;
  }
}

void tenure_read_instruction(Vdbe *p, int iAddress, Instruction *pOut){
  const Op *pOp = &p->aOp[iAddress];
  int op = pOp->opcode;
  pOut->eOperation = classifyOpcode(pOp);
  pOut->p1 = pOp->p1;
  pOut->p2 = pOp->p2;
  pOut->p3 = op==OP_IdxDelete ? pOp->p2 : pOp->p3;
  pOut->nField = op==OP_IdxDelete ? pOp->p5 : pOp->p4type==P4_INT32 ? pOp->p4.i : 0;
  pOut->isForward = op==OP_Rewind || op==OP_Next || op==OP_SeekGE || op==OP_SeekGT || op==OP_IdxGE || op==OP_IdxGT;
  pOut->isInclusive = op==OP_SeekGE || op==OP_SeekLE || op==OP_IdxGT || op==OP_IdxLT || op==OP_Found;
}

/* Stores the value of a RUN_CONSTANT. Returns 0 for NULL. */
int tenure_read_constant(Vdbe *p, int iAddress, KeyField *pOut){
  const Op *pOp = &p->aOp[iAddress];
  UnpackedRecord variables = { .aMem = p->aVar };
  switch( pOp->opcode ){
    case OP_Integer: *pOut = (KeyField){ .eType = SQLITE_INTEGER, .iValue = pOp->p1 }; return 1;
    case OP_Int64: *pOut = (KeyField){ .eType = SQLITE_INTEGER, .iValue = INT32_TO_64(pOp->p1,pOp->p3) }; return 1;
    case OP_String8: case OP_String:
      *pOut = (KeyField){ .eType = SQLITE_TEXT, .pData = pOp->p4.z };
      pOut->nData = pOp->opcode==OP_String ? pOp->p1 : sqlite3Strlen30(pOp->p4.z);
      return 1;
    case OP_Variable: tenure_read_key_field(&variables, pOp->p1-1, pOut); return pOut->eType!=SQLITE_NULL;
    default: return 0;
  }
}

/* Returns 0 if the register has no value, or borrows one that may be gone. */
int tenure_read_register(Vdbe *p, int iRegister, KeyField *pOut){
  UnpackedRecord registers = { .aMem = p->aMem };
  if( iRegister<0 || iRegister>=p->nMem ) return 0;
  if( p->aMem[iRegister].flags & (MEM_Ephem|MEM_Zero|MEM_Agg) ) return 0;
  tenure_read_key_field(&registers, iRegister, pOut);
  return pOut->eType!=SQLITE_NULL;
}

/*
** Returns a read cursor at the position of the program's cursor, or 0. It bypasses tree_hook.h, so its reads
** count for no transaction. Nothing may write before tenure_close_tree().
*/
BtCursor *tenure_copy_cursor(Vdbe *p, int iCursor, CursorDescription *pOut){
  VdbeCursor *pC = iCursor>=0 && iCursor<p->nCursor ? p->apCsr[iCursor] : 0;
  BtCursor *pSource, *pCopy;
  if( pC==0 || pC->eCurType!=CURTYPE_BTREE || pC->uc.pCursor==0 ) return 0;
  pSource = getStoredCursor(pC->uc.pCursor);
  if( pSource->pBtree==0 || pSource->pgnoRoot==0 || pSource->iSnapshot || pSource->eState==CURSOR_FAULT ) return 0;
  pCopy = sqlite3MallocZero(sizeof(BtCursor));
  if( pCopy==0 || btreeCursor(pSource->pBtree, pSource->pgnoRoot, 0, pSource->pKeyInfo, pCopy) ){
    sqlite3_free(pCopy);
    return 0;
  }
  pOut->isMain = pSource->pBtree==p->db->aDb[0].pBt;
  pOut->hasRowidKeys = pSource->pKeyInfo==0;
  pOut->isPositioned = pSource->eState==CURSOR_VALID && !pC->nullRow && !pC->deferredMoveto
    && pSource->ix<pSource->pPage->nCell && (pSource->pPage->leaf || pSource->pKeyInfo);
  if( pOut->isPositioned ){
    for(int i=0; i<pSource->iPage; i++){
      sqlite3PagerRef(pSource->apPage[i]->pDbPage);
      pCopy->apPage[i] = pSource->apPage[i];
      pCopy->aiIdx[i] = pSource->aiIdx[i];
    }
    sqlite3PagerRef(pSource->pPage->pDbPage);
    pCopy->pPage = pSource->pPage;
    pCopy->ix = pSource->ix;
    pCopy->iPage = pSource->iPage;
    pCopy->curIntKey = pSource->curIntKey;
    pCopy->eState = CURSOR_VALID;
  }
  return pCopy;
}

/*
** Stores the order of the cursor's entry and the key, after a seek for that key if isSeek. An entry that starts
** with the key compares as iBias. Returns SQLITE_DONE if there is no entry, or the tree cannot have such a key.
*/
int tenure_compare_stored_key(BtCursor *pCur, const KeyField *aField, int nField, int iBias, int isSeek, int *pOrder){
  sqlite3 *db = pCur->pBtree->db;
  Mem aMem[MAX_LOOKAHEAD_FIELD_COUNT];
  UnpackedRecord key = { .pKeyInfo = pCur->pKeyInfo, .aMem = aMem, .nField = (u16)nField, .default_rc = (i8)iBias };
  if( nField<1 || nField>MAX_LOOKAHEAD_FIELD_COUNT || nField>pCur->pKeyInfo->nAllField ) return SQLITE_DONE;
  for(int i=0; i<nField; i++){
    const KeyField *pField = &aField[i];
    aMem[i] = (Mem){ .db = db, .enc = ENC(db), .z = (char*)pField->pData, .n = pField->nData, .u.i = pField->iValue };
    switch( pField->eType ){
      case SQLITE_INTEGER: aMem[i].flags = MEM_Int; break;
      case SQLITE_FLOAT: aMem[i].flags = MEM_Real; aMem[i].u.r = pField->rValue; break;
      case SQLITE_TEXT: aMem[i].flags = MEM_Str|MEM_Static; break;
      default: aMem[i].flags = MEM_Blob|MEM_Static; break;
    }
  }
  if( isSeek ) return tenure_seek_stored_fields(pCur, &key, nField, iBias, pOrder);
  getCellInfo(pCur);
  if( pCur->info.nLocal<pCur->info.nPayload ) return SQLITE_DONE;
  *pOrder = sqlite3VdbeRecordCompare(pCur->info.nLocal, pCur->info.pPayload, &key);
  return SQLITE_OK;
}

/* Returns the number of entries in the cursor's leaf, and stores the index of its own. An interior page has none. */
int tenure_locate_stored_entry(BtCursor *pCur, int *piEntry){
  *piEntry = pCur->ix;
  return pCur->iPage>0 && pCur->pPage->leaf ? pCur->pPage->nCell : 0;
}

/* Returns the page that is iOffset after the cursor's under the same parent, or 0. */
Pgno tenure_find_sibling_page(BtCursor *pCur, int iOffset){
  MemPage *pParent;
  int iChild;
  if( pCur->iPage<1 ) return 0;
  pParent = pCur->apPage[pCur->iPage-1];
  iChild = pCur->aiIdx[pCur->iPage-1] + iOffset;
  if( iChild<0 || iChild>pParent->nCell ) return 0;
  return get4byte(iChild<pParent->nCell ? findCell(pParent, iChild) : &pParent->aData[pParent->hdrOffset+8]);
}
