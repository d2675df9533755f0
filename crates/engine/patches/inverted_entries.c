/*
** Writes the entries of inverted indexes, which `tenure_sql_core::inverted` describes.
**
** Such an index is partial, so SQLite never takes its entries for the table's rows. Its only key is a call of
** pg_index_terms(kinds, key, ...), which returns a row's terms in ascending order, each after a byte with its size.
** Where SQLite would use the one entry of a row, these functions generate a loop with the same instruction.
*/

static int isInvertedDefinition(const Index *pIndex){
  const Expr *pKey = pIndex->aiColumn[0]==XN_EXPR ? pIndex->aColExpr->a[0].pExpr : 0;
  return pKey && pKey->op==TK_FUNCTION && strcmp(pKey->u.zToken, "pg_index_terms")==0
    && pKey->x.pList && pKey->x.pList->a[0].pExpr->op==TK_STRING
    && pIndex->nKeyCol==1 && pIndex->pPartIdxWhere && HasRowid(pIndex->pTable) && !IsUniqueIndex(pIndex);
}

/* The arguments are a list of terms and an offset, which this advances. The result is NULL after the last term. */
static void takeTerm(sqlite3_context *pContext, int nArg, sqlite3_value **apArg){
  const u8 *aList = sqlite3_value_blob(apArg[0]);
  i64 iOffset = apArg[1]->u.i, nList = sqlite3_value_bytes(apArg[0]);
  if( iOffset<nList && iOffset+aList[iOffset]<nList ){
    sqlite3_result_blob(pContext, &aList[iOffset+1], aList[iOffset], SQLITE_TRANSIENT);
    apArg[1]->u.i += 1 + aList[iOffset];
  }
}

static int compareTerms(const u8 *pLeft, const u8 *pRight){
  int iOrder = memcmp(pLeft+1, pRight+1, MIN(*pLeft, *pRight));
  return iOrder ? iOrder : *pLeft - *pRight;
}

/* Returns the terms of the first list that the second lacks. */
static void subtractTerms(sqlite3_context *pContext, int nArg, sqlite3_value **apArg){
  const u8 *aLeft = sqlite3_value_blob(apArg[0]), *aRight = sqlite3_value_blob(apArg[1]);
  int nLeft = sqlite3_value_bytes(apArg[0]), nRight = sqlite3_value_bytes(apArg[1]), nResult = 0;
  u8 *aResult = sqlite3_malloc(nLeft+1);
  if( aResult==0 ){
    sqlite3_result_error_nomem(pContext);
    return;
  }
  for(int i=0, j=0; i<nLeft && i+aLeft[i]<nLeft; i+=1+aLeft[i]){
    int iOrder = 1;
    while( j<nRight && j+aRight[j]<nRight && (iOrder = compareTerms(&aLeft[i], &aRight[j]))>0 ) j += 1+aRight[j];
    if( iOrder==0 ) continue;
    memcpy(&aResult[nResult], &aLeft[i], 1+aLeft[i]);
    nResult += 1+aLeft[i];
  }
  sqlite3_result_blob(pContext, aResult, nResult, sqlite3_free);
}

/* No statement can name these. */
#define PRIVATE_FUNCTION(function) {.nArg = -1, .funcFlags = SQLITE_UTF8, .xSFunc = function, .zName = #function}
static const FuncDef takeTermFunction = PRIVATE_FUNCTION(takeTerm);
static const FuncDef subtractTermsFunction = PRIVATE_FUNCTION(subtractTerms);

/* Starts a loop over the terms in regTerms, which the rowid follows. Returns the first of three registers, which have
** the term, the rowid and their record. *pAddrLoop is for endTermLoop(). */
static int beginTermLoop(Parse *pParse, int regTerms, int *pAddrLoop){
  Vdbe *v = pParse->pVdbe;
  int regArguments = pParse->nMem+1, regEntry = regArguments+2;
  pParse->nMem += 5;
  sqlite3VdbeAddOp2(v, OP_Copy, regTerms, regArguments);
  sqlite3VdbeAddOp2(v, OP_Integer, 0, regArguments+1);
  sqlite3VdbeAddOp2(v, OP_Copy, regTerms+1, regEntry+1);
  *pAddrLoop = sqlite3VdbeAddFunctionCall(pParse, 0, regArguments, regEntry, 2, &takeTermFunction, 0);
  sqlite3VdbeAddOp1(v, OP_IsNull, regEntry);
  sqlite3VdbeAddOp3(v, OP_MakeRecord, regEntry, 2, regEntry+2);
  return regEntry;
}

static void endTermLoop(Vdbe *v, int addrLoop){
  sqlite3VdbeGoto(v, addrLoop);
  sqlite3VdbeJumpHere(v, addrLoop+1);
}

/* regRecord is NULL if the row has no entries. The terms and the rowid follow it. */
static void codeTermInserts(Parse *pParse, int iCursor, int regRecord){
  Vdbe *v = pParse->pVdbe;
  int addrSkip = sqlite3VdbeAddOp1(v, OP_IsNull, regRecord), addrLoop;
  int regEntry = beginTermLoop(pParse, regRecord+1, &addrLoop);
  sqlite3VdbeAddOp4Int(v, OP_IdxInsert, iCursor, regEntry+2, regEntry, 2);
  endTermLoop(v, addrLoop);
  sqlite3VdbeJumpHere(v, addrSkip);
}

/* The rowid follows regTerms. In an update, regNewRecord is that of codeTermInserts(), and the entries that both
** versions of the row have are neither deleted nor inserted. */
static void codeTermDeletes(Parse *pParse, Index *pIndex, int iCursor, int regTerms, int regNewRecord){
  Vdbe *v = pParse->pVdbe;
  int addrLoop, regEntry;
  if( regNewRecord ){
    int regLists = pParse->nMem+1, lblDelete = sqlite3VdbeMakeLabel(pParse);
    pParse->nMem += 3;
    sqlite3VdbeAddOp2(v, OP_IsNull, regNewRecord, lblDelete);
    sqlite3VdbeAddOp3(v, OP_Ne, regTerms+1, lblDelete, regNewRecord+2);
    sqlite3VdbeAddOp2(v, OP_Copy, regTerms, regLists);
    sqlite3VdbeAddOp2(v, OP_Copy, regNewRecord+1, regLists+1);
    sqlite3VdbeAddOp2(v, OP_Copy, regTerms, regLists+2);
    sqlite3VdbeAddFunctionCall(pParse, 0, regLists, regTerms, 2, &subtractTermsFunction, 0);
    sqlite3VdbeAddFunctionCall(pParse, 0, regLists+1, regNewRecord+1, 2, &subtractTermsFunction, 0);
    sqlite3VdbeResolveLabel(v, lblDelete);
  }
  regEntry = beginTermLoop(pParse, regTerms, &addrLoop);
  sqlite3VdbeAddOp4(v, OP_IdxDelete, iCursor, regEntry, 0, (const char*)pIndex, P4_INDEX);
  sqlite3VdbeChangeP5(v, 2);
  endTermLoop(v, addrLoop);
}

/* Passes each entry of the current row of iTable to the sorter iSorter, or to the caller if that is negative. pIndex can
** be any index. */
static void codeRowEntries(Parse *pParse, Index *pIndex, int iTable, int iSorter, int regRecord){
  Vdbe *v = pParse->pVdbe;
  int lblSkip, addrLoop = 0;
  int regKey = sqlite3GenerateIndexKey(pParse, pIndex, iTable, pIndex->bInverted ? 0 : regRecord, 0, &lblSkip, 0, 0);
  if( pIndex->bInverted ) regRecord = beginTermLoop(pParse, regKey, &addrLoop) + 2;
  if( iSorter<0 ){
    sqlite3VdbeAddOp2(v, OP_ResultRow, regRecord, 1);
  }else{
    sqlite3VdbeAddOp2(v, OP_SorterInsert, iSorter, regRecord);
  }
  if( pIndex->bInverted ) endTermLoop(v, addrLoop);
  sqlite3ResolvePartIdxLabel(pParse, lblSkip);
}
