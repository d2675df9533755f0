/* What 013-foreign-key-queue.patch calls. */

/* A cursor hint: the row of each key that a seek finds gets a key-share lock. */
#define BTREE_KEY_SHARE 0x04

struct KeyProgram;

static void tenureReadKeyName(Parse*, FKey*);
static void tenureQueueInsert(Parse*, Table*, int regNew);
static void tenureQueueChange(Parse*, Table*, int regOld, int *aChange, int isMoved);
static int tenureQueueTrigger(Parse*, Trigger*, Table*, int regOld, int orconf);
static int tenureMayReplaceParent(Parse*, Table*, int onError);
static void tenureReloadKeyColumns(Parse*, Table*, int iCursor, int regOld);
static void tenureCodeDispatch(Parse*, int isStatementEnd);
static void tenureCodeDeferredCheck(Parse*, const char *zSignature);
static int tenureRunKeyOp(Vdbe*, VdbeOp*, int *pJump);
static void tenureResetKeyQueue(Vdbe*);
static void tenureFreeKeyProgram(sqlite3*, struct KeyProgram*);
