/*
** Generates a GROUP BY that aggregates its rows in the hash table of `group_table.c`.
**
** Only the keys of the table's groups go to the sorter, beside the rows of the groups for which the table had no space.
** So the groups come out in the same order, and each gets its rows in the same order, whatever the size of the table.
*/

/* The state of these does not grow with the number of rows. */
static int hasBoundedState(const FuncDef *pFunction){
  static const char *const azPattern[] = {
    "count", "sum", "total", "avg", "min", "max", "pg_sum_*", "pg_avg_*", "pg_bit_*", "pg_var*", "pg_stddev*"
  };
  for(int i=0; i<ArraySize(azPattern); i++){
    if( sqlite3_strglob(azPattern[i], pFunction->zName)==0 ) return 1;
  }
  return 0;
}

/* Finds what cannot be generated twice, or may show the order in which the rows are aggregated. */
static int findOrderedArgument(Walker *pWalker, Expr *pExpr){
  if( ExprUseXSelect(pExpr) ) return WRC_Abort;
  if( pExpr->op==TK_FUNCTION && sqlite3_strglob("tenure_*", pExpr->u.zToken)==0 ) return WRC_Abort;
  return findRandomCall(pWalker, pExpr);
}

/* Returns 0 if the collation has no hash function. */
static int findKeyHash(const CollSeq *pColl, enum KeyHash *peHash){
  *peHash = HASH_BYTES;
  if( sqlite3IsBinary(pColl) ) return 1;
  *peHash = HASH_UNPADDED;
  if( sqlite3StrICmp(pColl->zName, "RTRIM")==0 ) return 1;
  *peHash = HASH_DIGITS;
  return sqlite3StrICmp(pColl->zName, "decimal")==0;
}

static int canHashGroups(Parse *pParse, AggInfo *pAggInfo, const KeyInfo *pKeyInfo){
  Walker finder = {.xExprCallback = findOrderedArgument};
  enum KeyHash eHash;
  if( !isOptimized(pParse, OPTIMIZE_HASHED_GROUPS) || pKeyInfo==0 ) return 0;
  for(int i=0; i<pKeyInfo->nKeyField; i++){
    if( !findKeyHash(pKeyInfo->aColl[i], &eHash) ) return 0;
  }
  for(int i=0; i<pAggInfo->nFunc; i++){
    struct AggInfo_func *pCall = &pAggInfo->aFunc[i];
    if( pCall->iDistinct>=0 || pCall->iOBTab>=0 || !hasBoundedState(pCall->pFunc) ) return 0;
    if( sqlite3WalkExpr(&finder, pCall->pFExpr) ) return 0;
  }
  for(int i=0; i<pAggInfo->nColumn; i++){
    if( sqlite3WalkExpr(&finder, pAggInfo->aCol[i].pCExpr) ) return 0;
  }
  return 1;
}

static int codeGroupOperation(Vdbe *v, enum GroupOperation eOperation, int regTable, int regKey){
  int addr = sqlite3VdbeAddOp3(v, OP_GroupTable, regTable, 0, regKey);
  sqlite3VdbeChangeP5(v, eOperation);
  return addr;
}

/* Adds the current row to its group. Returns the address of a jump that skips the code for a row without a group. */
static int codeHashedRow(Parse *pParse, AggInfo *pAggInfo, const KeyInfo *pKeyInfo, int regTable, int regKey, int regUsed){
  Vdbe *v = pParse->pVdbe;
  int nKey = pKeyInfo->nKeyField;
  GroupLayout *pLayout = sqlite3DbMallocZero(pParse->db, sizeof(*pLayout) + nKey*sizeof(pLayout->aKey[0]));
  int addrFind = codeGroupOperation(v, GROUP_FIND, regTable, regKey);
  if( pLayout ){
    pLayout->mxByte = isOptimized(pParse, FORCE_SMALL_GROUP_TABLE) ? SMALL_GROUP_TABLE_SIZE : MAX_GROUP_TABLE_SIZE;
    pLayout->regUsed = regUsed;
    pLayout->regColumn = pAggInfo->iFirstReg;
    pLayout->nColumn = pAggInfo->nAccumulator;
    pLayout->regFunction = pAggInfo->iFirstReg + pAggInfo->nColumn;
    pLayout->nFunction = pAggInfo->nFunc;
    pLayout->nKey = nKey;
    for(int i=0; i<nKey; i++){
      pLayout->aKey[i].pColl = sqlite3IsBinary(pKeyInfo->aColl[i]) ? 0 : pKeyInfo->aColl[i];
      findKeyHash(pKeyInfo->aColl[i], &pLayout->aKey[i].eHash);
    }
    sqlite3VdbeChangeP4(v, addrFind, (char*)pLayout, P4_DYNAMIC);
  }
  updateAccumulator(pParse, regUsed, pAggInfo, WHERE_DISTINCT_NOOP);
  int addrSkip = sqlite3VdbeAddOp0(v, OP_Goto);
  sqlite3VdbeJumpHere(v, addrFind);
  return addrSkip;
}

/* Adds the keys of all groups to the sorter. */
static void codeHashedKeys(Parse *pParse, AggInfo *pAggInfo, int regTable){
  Vdbe *v = pParse->pVdbe;
  int nKey = pAggInfo->pGroupBy->nExpr, regKey = pParse->nMem + 1, regRecord = regKey + nKey;
  pParse->nMem += nKey + 1;
  int addrNext = codeGroupOperation(v, GROUP_NEXT_KEY, regTable, regKey);
  sqlite3VdbeAddOp3(v, OP_MakeRecord, regKey, nKey, regRecord);
  sqlite3VdbeAddOp2(v, OP_SorterInsert, pAggInfo->sortingIdx, regRecord);
  sqlite3VdbeGoto(v, addrNext);
  sqlite3VdbeJumpHere(v, addrNext);
}
