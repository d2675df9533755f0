/* Some of the translator's forms repeat the text of an operand, because stored definitions can call only the functions
** of every release that may read them. As the parser builds such a form, these functions remove the copies of an
** operand that may be volatile. */

/* The views in a subquery are not expanded yet. */
static int mayBeVolatile(Expr *pExpr){
  return pExpr && (ExprHasProperty(pExpr, EP_Subquery) || isVolatileExpr(pExpr));
}

/* pSecond is 0 for a call with one argument. */
static Expr *createCall(Parse *pParse, const char *zName, Expr *pFirst, Expr *pSecond){
  ExprList *pList = sqlite3ExprListAppend(pParse, 0, pFirst);
  if( pSecond ) pList = sqlite3ExprListAppend(pParse, pList, pSecond);
  Expr *pCall = sqlite3ExprFunction(pParse, pList, &(Token){zName, sqlite3Strlen30(zName)}, 0);
  if( pCall ) pCall->w.iOfst = 0;
  return pCall;
}

static Expr *createFirstOperand(Parse *pParse){
  return createCall(pParse, "tenure_operand", sqlite3ExprInt32(pParse->db, 0), 0);
}

static void replaceExpr(Parse *pParse, Expr **ppOld, Expr *pNew){
  sqlite3ExprDelete(pParse->db, *ppOld);
  *ppOld = pNew;
}

/* `to_json(x)` is `iif(x IS NULL, NULL, pg_to_json(x, ...))`, and `to_jsonb` casts the last argument. */
static Expr *bindJsonOperand(Parse *pParse, Expr *pCall){
  Expr *pConversion = getArgument(pCall, 2);
  if( isCallOf(pConversion, "pg_cast") ) pConversion = getArgument(pConversion, 0);
  if( !isJsonConversion(pConversion) || getArgument(pCall, 0)->op!=TK_ISNULL || !mayBeVolatile(getArgument(pConversion, 0)) ){
    return pCall;
  }
  Expr *pValue = getArgument(pConversion, 0);
  pConversion->x.pList->a[0].pExpr = createFirstOperand(pParse);
  replaceExpr(pParse, &pCall->x.pList->a[0].pExpr, sqlite3PExpr(pParse, TK_ISNULL, createFirstOperand(pParse), 0));
  return createCall(pParse, "tenure_bind", pValue, pCall);
}

/* Under COLLATE "C", a text x that must be ASCII is `iif(length(x) < length(CAST(x AS BLOB)), pg_raise(...), x)`. */
static Expr *bindAsciiOperand(Parse *pParse, Expr *pCall){
  Expr *pTest = getArgument(pCall, 0), *pValue = getArgument(pCall, 2);
  if( pTest->op!=TK_LT || !isCallOf(pTest->pLeft, "length") || !isCallOf(pTest->pRight, "length") ) return pCall;
  Expr *pBytes = getArgument(pTest->pRight, 0);
  if( !getArgument(pTest->pLeft, 0) || !pBytes || pBytes->op!=TK_CAST || !mayBeVolatile(pValue) ) return pCall;
  replaceExpr(pParse, &pTest->pLeft->x.pList->a[0].pExpr, createFirstOperand(pParse));
  replaceExpr(pParse, &pBytes->pLeft, createFirstOperand(pParse));
  pCall->x.pList->a[2].pExpr = createFirstOperand(pParse);
  return createCall(pParse, "tenure_bind", pValue, pCall);
}

/* Returns the expression that replaces the new call pCall. */
static Expr *removeRepeatedArguments(Parse *pParse, Expr *pCall){
  if( IN_RENAME_OBJECT || pParse->nErr || pParse->db->mallocFailed || !isCallOf(pCall, "iif") ) return pCall;
  return isCallOf(getArgument(pCall, 1), "pg_raise") ? bindAsciiOperand(pParse, pCall) : bindJsonOperand(pParse, pCall);
}

/* Returns whether pCast casts pColumn from `date`, or from `timestamp` if allowsTimestamp is set. */
static int isTemporalCast(Expr *pCast, Expr *pColumn, int allowsTimestamp){
  int iType;
  return (isCallOf(pCast, "pg_cast") || isCallOf(pCast, "pg_cast_local"))
      && getArgument(pCast, 1) && sqlite3ExprIsInteger(getArgument(pCast, 1), &iType, 0, 0)
      && (iType==1082 || (iType==1114 && allowsTimestamp))
      && sqlite3ExprCompare(0, getArgument(pCast, 0), pColumn, -1)==0;
}

/* The comparison pTest of a column with a date or timestamp of another type follows a range for the column's index.
** Returns 0 if pRange is that and its bounds are volatile, and otherwise pRange. */
static Expr *removeVolatileRange(Parse *pParse, Expr *pRange, Expr *pTest){
  if( !pRange || !pTest || IN_RENAME_OBJECT || pParse->nErr || pTest->op<TK_EQ || pTest->op>TK_GE ) return pRange;
  Expr *pBound = pRange->op==TK_BETWEEN ? getArgument(pRange, 1) : pRange->op==TK_GE || pRange->op==TK_LE ? pRange->pRight : 0;
  int isWidened = isCallOf(pBound, "replace");
  if( isWidened ) pBound = getArgument(pBound, 0);
  if( isCallOf(pBound, "pg_earliest_local") || isCallOf(pBound, "pg_latest_local") ){
    isWidened = 1;
    pBound = getArgument(pBound, 0);
  }
  if( !pBound ) return pRange;
  Expr *pOther = isTemporalCast(pTest->pLeft, pRange->pLeft, isWidened) ? pTest->pRight
               : isTemporalCast(pTest->pRight, pRange->pLeft, isWidened) ? pTest->pLeft : 0;
  if( sqlite3ExprCompare(0, pOther, pBound, -1) || !isVolatileExpr(pBound) ) return pRange;
  sqlite3ExprDelete(pParse->db, pRange);
  return 0;
}

static int findSideEffect(Walker *pWalker, Expr *pExpr){
  return isCallOf(pExpr, VOLATILE_CALL_NAME) || isCallOf(pExpr, "tenure_default_nextval") ? WRC_Abort : WRC_Continue;
}

/* An upsert's search for duplicates reads `SELECT *, defaults FROM tenure_rows`. Only a trigger that cluster version 5
** has stored can need a default with a side effect there, and then fails. */
static void refuseRepeatedDefaults(Parse *pParse, ExprList *pOutputs, SrcList *pSrc){
  if( !pOutputs || !pSrc || pSrc->nSrc!=1 || sqlite3_stricmp(pSrc->a[0].zName, "tenure_rows")!=0
   || IN_RENAME_OBJECT || pParse->db->mallocFailed || pOutputs->a[0].pExpr->op!=TK_ASTERISK
  ){
    return;
  }
  for(int i=1; i<pOutputs->nExpr; i++){
    if( !sqlite3WalkExpr(&(Walker){.xExprCallback = findSideEffect}, pOutputs->a[i].pExpr) ) continue;
    Expr *pMessage = sqlite3Expr(pParse->db, TK_STRING,
      "this trigger's upsert would repeat the default of its conflict key\nHINT: Drop the trigger, and create it again.");
    Expr *pError = createCall(pParse, "pg_raise", sqlite3Expr(pParse->db, TK_STRING, "0A000"), pMessage);
    replaceExpr(pParse, &pOutputs->a[i].pExpr, pError);
  }
}
