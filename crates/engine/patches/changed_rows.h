/* What 410-changed-rows.patch calls in `changed_rows.c`. A regTracker of 0 makes each of these do nothing. */

static int tenureCodeStatementStart(Parse*, Table*, int op, ExprList *pChanges, Upsert*);
static int tenureMustScanFirst(Parse*, Table*, int op, ExprList *pChanges);
static void tenureCodeTargetCheck(Parse*, int regTracker, Table*, int regRowid, int iKeyCursor, int lblSkip);
static void tenureCodeTargetRecheck(Parse*, int regTracker);
static void tenureCodeTrackerEnd(Parse*, int regTracker);
static void tenureTrackRowChange(sqlite3*);
static void tenureTrackTableClear(sqlite3*, Schema*, Pgno iRoot);
static void tenureUndoTrackedChanges(sqlite3*, i64 nKeptChange);
