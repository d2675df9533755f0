/* The outer loop of an UPDATE or DELETE whose WHERE is
**
**   tenure_for_each(EXISTS (SELECT keys FROM (candidates) WHERE condition), search)
**
** It stores all candidates first. For each one that satisfies the condition, it then runs the statement's own search and
** write, whose expressions can read the candidate. The keys are its first columns; a view's are all of its columns.
** `resolve/candidate_rows.rs` of the translator writes this form, and no stored text can use it. */

typedef struct CandidateLoop {
  Select *pSelect;    /* 0 if the statement has no such loop */
  NameContext names;
  int regKeys;
  int addrStart;
  int lblNext;
} CandidateLoop;

/* Returns the search, which replaces pWhere. */
static Expr *tenurePrepareCandidateLoop(Parse *pParse, CandidateLoop *p, Expr *pWhere){
  *p = (CandidateLoop){0};
  if( !pWhere || pWhere->op!=TK_FUNCTION || strcmp(pWhere->u.zToken, "tenure_for_each") || pParse->pToplevel ){
    return pWhere;
  }
  struct ExprList_item *aOperand = pWhere->x.pList->a;
  Expr *pSearch = aOperand[1].pExpr;
  aOperand[1].pExpr = 0;
  if( sqlite3ExprDeferredDelete(pParse, pWhere) ) return pSearch;
  p->pSelect = aOperand[0].pExpr->x.pSelect;
  sqlite3SelectPrep(pParse, p->pSelect, 0);
  p->names = (NameContext){.pParse = pParse, .pSrcList = p->pSelect->pSrc};
  return pSearch;
}

static void tenureCodeCandidateLoopStart(Parse *pParse, CandidateLoop *p, Table *pTab, int regTracker){
  if( !p->pSelect ) return;
  Vdbe *v = pParse->pVdbe;
  SrcItem *pCandidates = p->pSelect->pSrc->a;
  ExprList *pKeys = p->pSelect->pEList;
  int iWrittenKeys = pParse->nTab++;
  SelectDest destination;
  sqlite3MultiWrite(pParse);
  sqlite3MayAbort(pParse);
  sqlite3SelectDestInit(&destination, SRT_EphemTab, pCandidates->iCursor);
  if( sqlite3Select(pParse, pCandidates->u4.pSubq->pSelect, &destination) ) return;
  sqlite3VdbeAddOp4(v, OP_OpenEphemeral, iWrittenKeys, pKeys->nExpr, 0,
      (char*)sqlite3KeyInfoAlloc(pParse->db, pKeys->nExpr, 0), P4_KEYINFO);
  p->addrStart = sqlite3VdbeAddOp1(v, OP_Rewind, pCandidates->iCursor);
  p->lblNext = sqlite3VdbeMakeLabel(pParse);
  p->regKeys = pParse->nMem + 1;
  pParse->nMem += pKeys->nExpr + 1;
  sqlite3ExprIfFalse(pParse, p->pSelect->pWhere, p->lblNext, SQLITE_JUMPIFNULL);
  sqlite3ExprCodeExprList(pParse, pKeys, p->regKeys, 0, 0);
  int regRecord = p->regKeys + pKeys->nExpr;
  sqlite3VdbeAddOp3(v, OP_MakeRecord, p->regKeys, pKeys->nExpr, regRecord);
  if( IsView(pTab) ) return;
  /* A join can have several candidates for one row. */
  sqlite3VdbeAddOp4Int(v, OP_Found, iWrittenKeys, p->lblNext, p->regKeys, pKeys->nExpr);
  sqlite3VdbeAddOp4Int(v, OP_IdxInsert, iWrittenKeys, regRecord, p->regKeys, pKeys->nExpr);
  /* Without a snapshot, the search would skip a row that a routine has deleted. */
  tenureCodeTargetCheck(pParse, regTracker, pTab, p->regKeys, pCandidates->iCursor, p->lblNext);
}

/* Like sqlite3MaterializeView(), for only the current candidate. */
static void tenureCodeCandidateViewRow(Parse *pParse, CandidateLoop *p, int iCursor){
  int nColumn = p->pSelect->pEList->nExpr, regRowid = ++pParse->nMem;
  sqlite3VdbeAddOp2(pParse->pVdbe, OP_OpenEphemeral, iCursor, nColumn);
  sqlite3VdbeAddOp2(pParse->pVdbe, OP_NewRowid, iCursor, regRowid);
  sqlite3VdbeAddOp3(pParse->pVdbe, OP_Insert, iCursor, p->regKeys + nColumn, regRowid);
}

static void tenureCodeCandidateLoopEnd(Parse *pParse, CandidateLoop *p){
  if( !p->lblNext ) return;
  sqlite3VdbeResolveLabel(pParse->pVdbe, p->lblNext);
  sqlite3VdbeAddOp2(pParse->pVdbe, OP_Next, p->pSelect->pSrc->a[0].iCursor, p->addrStart + 1);
  sqlite3VdbeJumpHere(pParse->pVdbe, p->addrStart);
}
