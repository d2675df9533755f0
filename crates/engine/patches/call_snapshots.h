/* Chooses the snapshot of a routine that is not volatile. It is that of the innermost statement, which can be one of
** a trigger in SQLite's syntax or a foreign key's action. `src/sqlite/page_snapshots.rs` has the other half. */

void tenure_open_frame_snapshot(void *pHandle, u64 iStatementSnapshot, int nFrame, RawSnapshot*);

static void openFrameSnapshot(sqlite3_context *pContext, int nArg, sqlite3_value **apArg){
  Vdbe *v = pContext->pVdbe;
  if( v->iPageSnapshot && v->db->pSnapshotOwner ){
    tenure_open_frame_snapshot(v->db->pSnapshotOwner, v->iPageSnapshot, v->nFrame, &v->pFrame->snapshot);
  }
}
DEFINE_TRACKER_FUNCTION(openFrameSnapshot);

/* Returns whether the instructions from addrStart on can start such a routine, if only in a WHEN or an AFTER trigger. */
static int mayShareSnapshot(Vdbe *v, int addrStart){
  ProgramUse use = {0};
  findInstructionUses(v->aOp + addrStart, v->nOp - addrStart, &use);
  for(VdbeOp *pOp=v->aOp+addrStart; pOp<v->aOp+v->nOp; pOp++){
    if( pOp->p4type==P4_SUBPROGRAM && !pOp->p4.pProgram->hasStatements ) return 1;
    if( pOp->p4type==P4_FUNCCTX && strcmp(pOp->p4.pCtx->pFunc->zName, "tenure_fire_trigger")==0 ) return 1;
  }
  return use.callsNonVolatileRoutine || use.callsSetRoutine;
}

/* Follows one statement of a sub-program, which starts with an OP_Noop at addrStart. */
static void tenureCodeFrameSnapshot(Parse *pParse, int addrStart){
  Vdbe *v = pParse->pVdbe;
  if( pParse->nErr || pParse->db->mallocFailed || !mayShareSnapshot(v, addrStart) ) return;
  int addrEnd = sqlite3VdbeAddOp0(v, OP_Goto);
  sqlite3VdbeChangeOpcode(v, addrStart, OP_Goto);
  sqlite3VdbeJumpHere(v, addrStart);
  codeTrackerCall(pParse, &openFrameSnapshotFunction, 0, 0);
  sqlite3VdbeGoto(v, addrStart+1);
  sqlite3VdbeJumpHere(v, addrEnd);
}

/* Without a running statement, and in the WHEN of a trigger in SQLite's syntax, the result shows all writes. */
RawSnapshot tenure_get_calling_snapshot(sqlite3 *db){
  Vdbe *v = db->pInnermostVdbe;
  if( !v ) return (RawSnapshot){0};
  for(VdbeFrame *pFrame=v->pFrame; pFrame; pFrame=pFrame->pParent){
    if( pFrame->aOp[pFrame->pc].p4.pProgram->hasStatements ) return pFrame->snapshot;
  }
  return (RawSnapshot){v->iSnapshotEnd, v->iPageSnapshot};
}

/* Returns the previous one. */
Vdbe *tenure_replace_innermost_statement(sqlite3 *db, Vdbe *v){
  Vdbe *pPrevious = db->pInnermostVdbe;
  db->pInnermostVdbe = v;
  return pPrevious;
}
