/* What 400-function-triggers.patch and the foreign key queue call in `function_triggers.c` and `nested_statements.c`. */

/* A kind of event for which PostgreSQL's triggers fire. */
typedef struct StubEvent {
  Table *pTab;
  int op;        /* TK_INSERT, TK_UPDATE or TK_DELETE */
  int timing;    /* TRIGGER_BEFORE, which includes INSTEAD OF, or TRIGGER_AFTER */
  int isRow;
  int regImage;  /* The row image, if isRow is set */
  int isEarly;   /* Only the AFTER row triggers whose names precede those of PostgreSQL's triggers for foreign keys */
  int allowsNullKey;  /* The caller generates the rowid if the functions leave it NULL */
} StubEvent;

#define STABLE_CALL_NAME "tenure_call_stable"
#define VOLATILE_CALL_NAME "tenure_call_volatile"
#define VOLATILE_CALL_FINDER (&(Walker){.xExprCallback = findVolatileCall, .xSelectCallback = sqlite3SelectWalkNoop})

/* A flag of sqlite3_prepare_v3(): the statement calls a volatile routine. */
#define PREPARE_VOLATILE_CALL 0x08
#define hasVolatileCall(pParse) (((pParse)->prepFlags & PREPARE_VOLATILE_CALL) && !(pParse)->pToplevel && !(pParse)->nested)

/* Another such flag: the statement's program can call one, if only in a trigger, a view or a constraint. */
#define PREPARE_STORED_CALL 0x02

static int tenureMayUseTree(Vdbe *pDropping, int iDb, Pgno iRoot);
static int findVolatileCall(Walker*, Expr*);
static int isStub(Trigger*);
static int hasOwnBeforeTrigger(Trigger*);
static int getStubTiming(Trigger*, int op, ExprList *pChanges, int isRow);
static void tenureCodeFunctionTriggers(Parse*, StubEvent, ExprList *pChanges, int lblIgnore);
static void tenureCodeQueuedCall(Parse*, Trigger*, StubEvent, int regImage);
static void tenureCodeStatementTriggers(Parse*, Table*, int op, ExprList *pChanges, int timing);
static void tenureCodeInsertStatementTriggers(Parse*, Table*, Upsert*, int timing);
static int tenureHasBeforeFunction(Table*, int op, ExprList *pChanges);
static ExprList *tenureAssignAllColumns(Parse*, SrcItem *pTarget, ExprList *pChanges);
static void tenureCodeEarlyTriggers(Parse*, Table*, int op, ExprList *pChanges, int regImage);
static int tenureHasCompiledCall(Parse*, const char *zName);
static int tenureHasVolatileCallSince(Parse*, int addrStart);
static int tenureHasLateCalls(Select*);
static int tenureMustInterleaveRows(Parse*, Trigger*, int hasLateCalls, int readsTarget);
