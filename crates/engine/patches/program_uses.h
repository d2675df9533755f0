/* Finds what a compiled statement can do. The authorizer misses the expressions of the schema, such as a CHECK. */

/* `ProgramUse` in Rust. */
typedef struct ProgramUse {
  _Bool opensReadCursor;
  _Bool callsNonVolatileRoutine;
  _Bool callsStableRoutine;
  _Bool callsVolatileRoutine;
  _Bool hasVolatileCheck;
  _Bool callsSetRoutine;  /* Its call does not show its volatility */
  _Bool hasSort;
} ProgramUse;

static void findInstructionUses(const VdbeOp *aOp, int nOp, ProgramUse *pUse){
  int hasRoutineId = 0, hasVirtualTable = 0, hasRowsName = 0;
  for(const VdbeOp *pOp=aOp; pOp<aOp+nOp; pOp++){
    hasVirtualTable |= pOp->opcode==OP_VOpen;
    pUse->hasSort |= pOp->opcode==OP_Sort || pOp->opcode==OP_SorterSort;
    pUse->opensReadCursor |= pOp->opcode==OP_OpenRead || pOp->opcode==OP_ReopenIdx || pOp->opcode==OP_VOpen;
    if( pOp->p4type==P4_FUNCCTX ){
      const char *zName = pOp->p4.pCtx->pFunc->zName;
      pUse->callsVolatileRoutine |= strcmp(zName, VOLATILE_CALL_NAME)==0;
      pUse->callsStableRoutine |= strcmp(zName, STABLE_CALL_NAME)==0;
      pUse->callsNonVolatileRoutine |= pUse->callsStableRoutine || strcmp(zName, "tenure_call_immutable")==0;
    }else if( (pOp->opcode==OP_String8 || pOp->opcode==OP_String) && pOp->p4.z ){
      hasRoutineId |= strncmp(pOp->p4.z, "tenure:routine ", 15)==0;
      hasRowsName |= strcmp(pOp->p4.z, "routine")==0;
    }
  }
  pUse->callsSetRoutine |= hasVirtualTable && hasRowsName && hasRoutineId;
}

/* Includes its triggers and the actions of its foreign keys. */
void tenure_find_program_use(sqlite3_stmt *pStmt, ProgramUse *pUse){
  Vdbe *v = (Vdbe*)pStmt;
  for(SubProgram *p=v->pProgram; p; p=p->pNext) findInstructionUses(p->aOp, p->nOp, pUse);
  findInstructionUses(v->aOp, v->nOp, pUse);
  pUse->hasVolatileCheck = v->hasVolatileCheck;
}

/* Returns whether the instructions from addrStart on call a volatile routine. */
static int tenureHasVolatileCallSince(Parse *pParse, int addrStart){
  ProgramUse use = {0};
  findInstructionUses(pParse->pVdbe->aOp + addrStart, pParse->pVdbe->nOp - addrStart, &use);
  return use.callsVolatileRoutine;
}

/* Returns whether the instructions so far call a routine that may read a table at the statement's snapshot. */
static int hasCompiledRoutineUse(Parse *pParse){
  ProgramUse use = {0};
  findInstructionUses(pParse->pVdbe->aOp, pParse->pVdbe->nOp, &use);
  return use.callsNonVolatileRoutine || use.callsSetRoutine;
}
