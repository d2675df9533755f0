/* Describes the queries and loops of a statement while it is compiled, and adds the probes that count their rows.
** `src/explain` builds PostgreSQL's form from that. */

/* `NodeKind` and `Event` in Rust have the same numbers. */
enum { NODE_QUERY = 1, NODE_LOOP, NODE_SORT };

#define MAX_EXPLAINED_DEPTH 24
#define MAX_EXPLAINED_LIST_LENGTH 12
/* Precedes and follows the number of a column's cursor. */
#define CURSOR_MARK "\x01"

int tenure_add_node(const void *pExplainer, int iParent, int eKind);
void tenure_add_node_text(const void *pExplainer, int iNode, const char *zKey, const char *zText);
void tenure_set_node_number(const void *pExplainer, int iNode, const char *zKey, double number);

void tenure_set_explainer(sqlite3 *db, const void *pExplainer){
  db->pExplainer = pExplainer;
}

void tenure_set_statement_explainer(sqlite3_stmt *pStmt, const void *pExplainer){
  ((Vdbe*)pStmt)->pExplainer = pExplainer;
}

static void tenureAddProbe(Parse *pParse, int iNode, int eEvent){
  if( pParse->pExplainer==0 || pParse->pVdbe==0 ) return;
  sqlite3VdbeAddOp2(pParse->pVdbe, OP_Explain, iNode, eEvent);
  sqlite3VdbeChangeP5(pParse->pVdbe, 1);
}

static void setNodeText(Parse *pParse, int iNode, const char *zKey, const char *zText){
  if( zText ) tenure_add_node_text(pParse->pExplainer, iNode, zKey, zText);
}

static void setNodeNumber(Parse *pParse, int iNode, const char *zKey, double number){
  tenure_set_node_number(pParse->pExplainer, iNode, zKey, number);
}

static void setNodeEstimate(Parse *pParse, int iNode, const char *zKey, LogEst estimate){
  setNodeNumber(pParse, iNode, zKey, exp2(estimate/10.0));
}

/* ---- Expressions ---- */

static void formatExpr(sqlite3_str *pText, const Expr *pExpr, int iDepth);

static void formatList(sqlite3_str *pText, const ExprList *pList, int iDepth){
  for(int i=0; pList && i<pList->nExpr && i<=MAX_EXPLAINED_LIST_LENGTH; i++){
    if( i>0 ) sqlite3_str_appendall(pText, ", ");
    formatExpr(pText, i==MAX_EXPLAINED_LIST_LENGTH ? 0 : pList->a[i].pExpr, iDepth);
  }
}

static void formatInfix(sqlite3_str *pText, const Expr *pLeft, const char *zOperator, const Expr *pRight, int iDepth){
  sqlite3_str_appendall(pText, "(");
  formatExpr(pText, pLeft, iDepth);
  sqlite3_str_appendf(pText, " %s%s", zOperator, pRight ? " " : "");
  if( pRight ) formatExpr(pText, pRight, iDepth);
  sqlite3_str_appendall(pText, ")");
}

static const char *findOperator(int op){
  static const struct { u8 op; const char *zName; } aOperator[] = {
    {TK_AND, "AND"}, {TK_OR, "OR"}, {TK_EQ, "="}, {TK_NE, "<>"}, {TK_LT, "<"}, {TK_LE, "<="}, {TK_GT, ">"}, {TK_GE, ">="},
    {TK_IS, "IS NOT DISTINCT FROM"}, {TK_ISNOT, "IS DISTINCT FROM"}, {TK_ISNULL, "IS NULL"}, {TK_NOTNULL, "IS NOT NULL"},
    {TK_PLUS, "+"}, {TK_MINUS, "-"}, {TK_STAR, "*"}, {TK_SLASH, "/"}, {TK_REM, "%"}, {TK_CONCAT, "||"},
    {TK_BITAND, "&"}, {TK_BITOR, "|"}, {TK_LSHIFT, "<<"}, {TK_RSHIFT, ">>"},
  };
  for(int i=0; i<ArraySize(aOperator); i++) if( aOperator[i].op==op ) return aOperator[i].zName;
  return 0;
}

/* The translator's functions have the prefix pg_, and some stand for operators. */
static void formatCall(sqlite3_str *pText, const Expr *pCall, int iDepth){
  const char *zName = pCall->u.zToken;
  const struct ExprList_item *a = pCall->x.pList ? pCall->x.pList->a : 0;
  int nArgument = a ? pCall->x.pList->nExpr : 0;
  if( nArgument==2 && isCallOf(pCall, "glob") && isCallOf(a[0].pExpr, "pg_glob") && a[0].pExpr->x.pList ){
    formatInfix(pText, a[1].pExpr, "~~", a[0].pExpr->x.pList->a[0].pExpr, iDepth);
  }else if( nArgument==2 && (isCallOf(pCall, "pg_json_get") || isCallOf(pCall, "pg_json_get_text")) ){
    formatInfix(pText, a[0].pExpr, isCallOf(pCall, "pg_json_get") ? "->" : "->>", a[1].pExpr, iDepth);
  }else if( nArgument>0 && (isCallOf(pCall, "pg_cast") || isCallOf(pCall, "pg_cast_local") || isCallOf(pCall, "pg_limit")) ){
    formatExpr(pText, a[0].pExpr, iDepth);
  }else{
    sqlite3_str_appendf(pText, "%s(%s", zName + (strncmp(zName, "pg_", 3)==0 ? 3 : 0), ExprHasProperty(pCall, EP_Distinct) ? "DISTINCT " : "");
    if( nArgument==0 && pCall->op==TK_AGG_FUNCTION ) sqlite3_str_appendall(pText, "*");
    formatList(pText, pCall->x.pList, iDepth);
    sqlite3_str_appendall(pText, ")");
  }
}

static void formatColumn(sqlite3_str *pText, const Expr *pColumn){
  const Table *pTab = ExprUseYTab(pColumn) ? pColumn->y.pTab : 0;
  int iColumn = pTab && pColumn->iColumn<0 ? pTab->iPKey : pColumn->iColumn;
  sqlite3_str_appendf(pText, CURSOR_MARK "%d" CURSOR_MARK, pColumn->iTable);
  if( pTab && iColumn>=0 && iColumn<pTab->nCol ) sqlite3_str_appendall(pText, pTab->aCol[iColumn].zCnName);
  else if( iColumn<0 ) sqlite3_str_appendall(pText, "rowid");
  else sqlite3_str_appendf(pText, "column%d", iColumn+1);
}

/* An ellipsis stands for what has no short form. */
static void formatExpr(sqlite3_str *pText, const Expr *pExpr, int iDepth){
  const char *zOperator;
  if( pExpr==0 || ++iDepth>MAX_EXPLAINED_DEPTH || sqlite3_str_errcode(pText) ){
    sqlite3_str_appendall(pText, "...");
    return;
  }
  switch( pExpr->op ){
    case TK_COLUMN: case TK_AGG_COLUMN:
      if( ExprHasProperty(pExpr, EP_FixedCol) ) formatExpr(pText, pExpr->pLeft, iDepth);
      else formatColumn(pText, pExpr);
      break;
    case TK_INTEGER: case TK_FLOAT: case TK_BLOB: case TK_TRUEFALSE:
      if( ExprHasProperty(pExpr, EP_IntValue) ) sqlite3_str_appendf(pText, "%d", pExpr->u.iValue);
      else sqlite3_str_appendf(pText, "%.200s", pExpr->u.zToken);
      break;
    case TK_STRING: sqlite3_str_appendf(pText, "'%!.200q'", pExpr->u.zToken); break;
    case TK_NULL: sqlite3_str_appendall(pText, "NULL"); break;
    case TK_VARIABLE: sqlite3_str_appendf(pText, "$%d", pExpr->iColumn); break;
    case TK_COLLATE: case TK_CAST: case TK_UPLUS: case TK_IF_NULL_ROW: case TK_SPAN:
      formatExpr(pText, pExpr->pLeft, iDepth);
      break;
    case TK_NOT: case TK_UMINUS:
      sqlite3_str_appendall(pText, pExpr->op==TK_NOT ? "(NOT " : "(-");
      formatExpr(pText, pExpr->pLeft, iDepth);
      sqlite3_str_appendall(pText, ")");
      break;
    case TK_TRUTH: formatInfix(pText, pExpr->pLeft, pExpr->op2==TK_IS ? "IS" : "IS NOT", pExpr->pRight, iDepth); break;
    case TK_FUNCTION: case TK_AGG_FUNCTION: formatCall(pText, pExpr, iDepth); break;
    case TK_SELECT: case TK_EXISTS:
      sqlite3_str_appendf(pText, "%s(SubPlan %u)", pExpr->op==TK_EXISTS ? "EXISTS" : "", pExpr->x.pSelect->selId);
      break;
    case TK_IN: case TK_BETWEEN: case TK_VECTOR: case TK_CASE:
      sqlite3_str_appendall(pText, pExpr->op==TK_CASE ? "CASE(" : "(");
      if( pExpr->pLeft ){
        formatExpr(pText, pExpr->pLeft, iDepth);
        sqlite3_str_appendall(pText, pExpr->op==TK_IN ? " IN (" : pExpr->op==TK_BETWEEN ? " BETWEEN (" : ": (");
      }
      if( ExprUseXSelect(pExpr) ) sqlite3_str_appendf(pText, "SubPlan %u", pExpr->x.pSelect->selId);
      else formatList(pText, pExpr->x.pList, iDepth);
      sqlite3_str_appendall(pText, pExpr->pLeft ? "))" : ")");
      break;
    default:
      if( (zOperator = findOperator(pExpr->op))!=0 ) formatInfix(pText, pExpr->pLeft, zOperator, pExpr->pRight, iDepth);
      else sqlite3_str_appendall(pText, "...");
  }
}

static void addNodeExpr(Parse *pParse, int iNode, const char *zKey, const Expr *pExpr, int sortFlags){
  sqlite3_str *pText = sqlite3_str_new(pParse->db);
  formatExpr(pText, pExpr, 0);
  if( sortFlags & KEYINFO_ORDER_DESC ) sqlite3_str_appendall(pText, " DESC");
  char *zText = sqlite3_str_finish(pText);
  setNodeText(pParse, iNode, zKey, zText);
  sqlite3_free(zText);
}

static void addNodeList(Parse *pParse, int iNode, const char *zKey, const ExprList *pList, int hasOrder){
  for(int i=0; pList && i<pList->nExpr; i++) addNodeExpr(pParse, iNode, zKey, pList->a[i].pExpr, hasOrder ? pList->a[i].fg.sortFlags : 0);
}

/* ---- Queries ---- */

/* Keeps a line of EXPLAIN QUERY PLAN. */
static void tenureExplainNote(Parse *pParse, const char *zFormat, va_list arguments){
  char *zNote = sqlite3VMPrintf(pParse->db, zFormat, arguments);
  setNodeText(pParse, pParse->iExplainedNode, "Note", zNote);
  sqlite3DbFree(pParse->db, zNote);
}

static const char *getQueryRole(int eDest){
  return eDest==SRT_Mem || eDest==SRT_Exists || eDest==SRT_Set ? "SubPlan" : "Subquery";
}

static int tenureExplainQuery(Parse *pParse, Select *p, SelectDest *pDest, int (*xCompile)(Parse*, Select*, SelectDest*)){
  int iParent = pParse->iExplainedNode;
  /* The parser compiles the first of several rows of VALUES. The scan of all rows has the node. */
  if( iParent==0 && pDest->eDest==SRT_Coroutine && (p->selFlags & SF_Values) && p->pPrior==0 ) return xCompile(pParse, p, pDest);
  int iNode = tenure_add_node(pParse->pExplainer, iParent, NODE_QUERY);
  LogEst nLimit;
  setNodeText(pParse, iNode, "Role", getQueryRole(pDest->eDest));
  if( sqlite3GetVdbe(pParse) ) tenureAddProbe(pParse, iNode, PROBE_START);
  pParse->iExplainedNode = iNode;
  int rc = xCompile(pParse, p, pDest);
  pParse->iExplainedNode = iParent;
  if( rc || pParse->nErr ) return rc;
  tenureAddProbe(pParse, iNode, PROBE_END);
  setNodeNumber(pParse, iNode, "Id", p->selId);
  setNodeEstimate(pParse, iNode, "Rows", p->nSelectRow);
  if( p->pPrior ) setNodeText(pParse, iNode, "Operation", (p->selFlags & SF_Recursive) ? "RECURSIVE" : (p->selFlags & SF_MultiValue) ? "VALUES" : sqlite3SelectOpName(p->op));
  if( p->pLimit && pDest->eDest!=SRT_Mem && pDest->eDest!=SRT_Exists ){
    setNodeNumber(pParse, iNode, "Limit", tenureEstimateLimit(pParse, p->pLimit->pLeft, &nLimit) ? exp2(nLimit/10.0) : INFINITY);
  }
  if( p->pPrior ) return rc;
  setNodeNumber(pParse, iNode, "Is Aggregate", (p->selFlags & SF_Aggregate)!=0);
  setNodeNumber(pParse, iNode, "Is Distinct", (p->selFlags & SF_Distinct)!=0);
  setNodeNumber(pParse, iNode, "Has Window", p->pWin!=0);
  addNodeList(pParse, iNode, "Group Key", p->pGroupBy, 0);
  addNodeList(pParse, iNode, "Output", p->pEList, 0);
  if( p->pHaving ) addNodeExpr(pParse, iNode, "Filter", p->pHaving, 0);
  return rc;
}

/* Returns the node of the sort, whose rows follow. */
static int tenureExplainSort(Parse *pParse, ExprList *pOrderBy, int nSorted){
  if( pParse->pExplainer==0 ) return 0;
  int iNode = tenure_add_node(pParse->pExplainer, pParse->iExplainedNode, NODE_SORT);
  addNodeList(pParse, iNode, "Sort Key", pOrderBy, 1);
  setNodeNumber(pParse, iNode, "Sorted Count", nSorted);
  tenureAddProbe(pParse, iNode, PROBE_START);
  return iNode;
}

/* ---- Loops ---- */

static void describeIndex(Parse *pParse, int iNode, Index *pIdx){
  setNodeText(pParse, iNode, "Index", pIdx->zName);
  for(int i=0; pIdx->idxType!=SQLITE_IDXTYPE_APPDEF && i<pIdx->nKeyCol; i++){
    if( pIdx->aiColumn[i]>=0 ) setNodeText(pParse, iNode, "Key Column", pIdx->pTable->aCol[pIdx->aiColumn[i]].zCnName);
  }
}

/* Follows the OP_Count of a `count(*)` that reads only the numbers of entries in the pages of a tree. */
static void tenureExplainCount(Parse *pParse, Table *pTab, Index *pIdx, int regCount){
  if( pParse->pExplainer==0 ) return;
  int iNode = tenure_add_node(pParse->pExplainer, pParse->iExplainedNode, NODE_LOOP);
  tenureLoadEstimates(pParse, pTab);
  setNodeText(pParse, iNode, "Table", pTab->zName);
  setNodeText(pParse, iNode, "Access", pIdx && (HasRowid(pTab) || !IsPrimaryKeyIndex(pIdx)) ? "Covering Index" : "Scan");
  if( pIdx ) describeIndex(pParse, iNode, pIdx);
  setNodeEstimate(pParse, iNode, "Rows", pTab->nRowLogEst);
  tenureAddProbe(pParse, iNode, PROBE_COUNT);
  sqlite3VdbeChangeP3(pParse->pVdbe, sqlite3VdbeCurrentAddr(pParse->pVdbe)-1, regCount);
}

static const char *getAccessMethod(WhereInfo *pWInfo, int iLevel, SrcItem *pItem){
  u32 flags = pWInfo->a[iLevel].pWLoop->wsFlags;
  if( flags & WHERE_VIRTUALTABLE ) return "Function";
  if( flags & WHERE_MULTI_OR ) return "Union";
  if( flags & WHERE_AUTO_INDEX ) return "Automatic Index";
  if( flags & WHERE_INVERTED ) return "Index";
  if( pItem->fg.isSubquery || (pItem->pSTab->tabFlags & TF_Ephemeral) ) return "Subquery";
  if( (flags & WHERE_IPK) || (!HasRowid(pItem->pSTab) && IsPrimaryKeyIndex(pWInfo->a[iLevel].pWLoop->u.btree.pIndex)) ){
    return (flags & WHERE_CONSTRAINT) || (iLevel==0 && pWInfo->nOBSat>0) ? "Primary Key" : "Scan";
  }
  return (flags & WHERE_IDX_ONLY) ? "Covering Index" : "Index";
}

/* Returns whether pLoop searches by pTerm, or by a term that is derived from it. */
static int isSearchTerm(WhereLoop *pLoop, WhereTerm *pTerm){
  for(int i=0; i<pLoop->nLTerm; i++){
    WhereTerm *pUsed = pLoop->aLTerm[i];
    if( pUsed && (pUsed==pTerm || (pUsed->iParent>=0 && &pUsed->pWC->a[pUsed->iParent]==pTerm && (pTerm->wtFlags & TERM_CODED)))) return 1;
  }
  return 0;
}

static void tenureStartExplainedLoop(WhereInfo *pWInfo, int iLevel){
  Parse *pParse = pWInfo->pParse;
  if( pParse->pExplainer==0 ) return;
  WhereLevel *pLevel = &pWInfo->a[iLevel];
  pLevel->iExplainedParent = pParse->iExplainedNode;
  pLevel->iExplainedNode = pParse->iExplainedNode = tenure_add_node(pParse->pExplainer, pParse->iExplainedNode, NODE_LOOP);
  tenureAddProbe(pParse, pLevel->iExplainedNode, PROBE_START);
}

/* Follows the tests of the level's terms. notReady has the tables of the later levels. */
static void tenureFinishExplainedLoop(WhereInfo *pWInfo, int iLevel, Bitmask notReady){
  Parse *pParse = pWInfo->pParse;
  WhereLevel *pLevel = &pWInfo->a[iLevel];
  WhereLoop *pLoop = pLevel->pWLoop;
  SrcItem *pItem = &pWInfo->pTabList->a[pLevel->iFrom];
  int iNode = pLevel->iExplainedNode, nByte = 0, jointype = pItem->fg.jointype;
  if( pParse->pExplainer==0 ) return;
  pParse->iExplainedNode = pLevel->iExplainedParent;
  tenureAddProbe(pParse, iNode, PROBE_ROW);
  if( pParse->nErr ) return;
  setNodeText(pParse, iNode, "Table", pItem->pSTab->zName);
  setNodeText(pParse, iNode, "Alias", pItem->zAlias);
  setNodeText(pParse, iNode, "Access", getAccessMethod(pWInfo, iLevel, pItem));
  setNodeText(pParse, iNode, "Join Type", pItem->fg.fromExists ? "Semi" : (jointype & JT_RIGHT) ? ((jointype & JT_LEFT) ? "Full" : "Right") : (jointype & JT_LEFT) ? "Left" : "Inner");
  u32 access = pLoop->wsFlags & (WHERE_INDEXED|WHERE_INVERTED|WHERE_AUTO_INDEX|WHERE_VIRTUALTABLE|WHERE_MULTI_OR);
  if( access==WHERE_INDEXED || access==WHERE_INVERTED ) describeIndex(pParse, iNode, pLoop->u.btree.pIndex);
  if( pItem->fg.isSubquery ) setNodeNumber(pParse, iNode, "Id", pItem->u4.pSubq->pSelect->selId);
  for(int i=0; i<pItem->pSTab->nCol; i++) nByte += (pItem->colUsed & MASKBIT(MIN(i, BMS-1))) ? 4*pItem->pSTab->aCol[i].szEst : 0;
  setNodeNumber(pParse, iNode, "Is Temp", pItem->pSTab->pSchema==pParse->db->aDb[1].pSchema);
  setNodeNumber(pParse, iNode, "Cursor", pItem->iCursor);
  setNodeNumber(pParse, iNode, "Level", iLevel);
  setNodeNumber(pParse, iNode, "Width", nByte);
  setNodeNumber(pParse, iNode, "Is Backward", (pWInfo->revMask>>iLevel) & 1);
  setNodeEstimate(pParse, iNode, "Cost", pLoop->rRun);
  if( pLoop->rSetup ) setNodeEstimate(pParse, iNode, "Setup Cost", pLoop->rSetup);
  if( pWInfo->nLevel>1 || pWInfo->pOrderBy ) setNodeEstimate(pParse, iNode, "Total Cost", pWInfo->rTotalCost);
  for(int i=0; i<pLoop->nLTerm && (pLoop->wsFlags & WHERE_VIRTUALTABLE)==0; i++){
    if( pLoop->aLTerm[i] ) addNodeExpr(pParse, iNode, "Index Cond", pLoop->aLTerm[i]->pExpr, 0);
  }
  /* As in whereLoopOutputAdjust(), which omits the filter where it cannot change the plan. */
  int omitsFilter = pWInfo->pTabList->nSrc<=1 && pWInfo->pOrderBy==0 && !isOptimized(pParse, OPTIMIZE_LOOKUP_COSTS);
  LogEst nRow = pLoop->nOut;
  for(WhereTerm *pTerm=pWInfo->sWC.a; pTerm<pWInfo->sWC.a+pWInfo->sWC.nTerm; pTerm++){
    if( (pTerm->wtFlags & TERM_VIRTUAL) || (pTerm->prereqAll & notReady) || (pTerm->prereqAll & pLoop->maskSelf)==0 ) continue;
    if( isSearchTerm(pLoop, pTerm) ) continue;
    addNodeExpr(pParse, iNode, "Filter", pTerm->pExpr, 0);
    if( omitsFilter && (pLoop->wsFlags & WHERE_MULTI_OR)==0 && estimateTerm(&pWInfo->sWC, pTerm) ) nRow = MAX(nRow + pTerm->sampledShare, 0);
  }
  setNodeEstimate(pParse, iNode, "Rows", nRow);
}
