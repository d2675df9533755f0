/* The keys and the event handlers of one compiled statement.
**
** `src/foreign_keys/mod.rs` describes the design. `enqueue.c` compiles the creation of events,
** `dispatch.c` their handlers, and `opcode.c` passes them to the queue.
**
** A row image has the layout of a trigger's registers: the old rowid and columns, then the new ones.
*/

/* The operations of OP_FkIfZero, in P5. P3 is the index of a handler. */
enum {
  KEY_OP_ENQUEUE = 1,    /* Queue the record in register P1 */
  KEY_OP_WRITE_CHILD,    /* P1, P1+1: records of the old and new row identity. P1+2: the key changed */
  KEY_OP_IF_QUEUED,      /* Jump unless a parent that exists now settles the child's check */
  KEY_OP_IF_UNTRACKED,   /* Jump unless a later write of a child can supersede its check */
  KEY_OP_IF_UPDATED,     /* Jump if the transaction has updated the row before. P1, P1+1: its identities */
  KEY_OP_LOCK_NEW_KEYS,  /* Lock the unique keys of a row that is about to be inserted */
  KEY_OP_IF_DEFERRED,    /* Jump if the transaction defers the check whose KEY_CHECK_* is in P1 */
  KEY_OP_VIOLATION,      /* Fail or postpone a check. P1: its KEY_CHECK_*. P1+1: its record */
  KEY_OP_START_DISPATCH, /* Jump if no event is due. P1 is true at the end of the client's statement */
  KEY_OP_DEQUEUE         /* Load the next event at P1 and go to its handler. Jump if there is none */
};

/* `CheckKind` in Rust. */
enum { KEY_CHECK_DEFERRABLE, KEY_CHECK_IMMEDIATE, KEY_CHECK_RESTRICT };

enum {
  HANDLER_PARENT_ROW,   /* Run the actions and checks of a deleted or updated parent */
  HANDLER_PARENT_CHECK, /* Check that no child references a removed key value */
  HANDLER_CHILD_CHECK,  /* Check that a row has its parent */
  HANDLER_TRIGGER,      /* Run an AFTER trigger */
  HANDLER_FUNCTION      /* Call the function of one of PostgreSQL's AFTER triggers */
};

/* `RawKey` in Rust. */
typedef struct KeyDescription {
  char *zSignature;
  char *zTable;
  char *zName;
  u32 iOrdinal;
  u8 isDeferrable;
  u8 isDeferred;
} KeyDescription;

typedef struct KeyHandler KeyHandler;

/* Pointers into the schema, here and in KeyHandler, are valid only during the compilation. */
typedef struct QueuedKey {
  KeyDescription description;
  u8 hasParentEvents;  /* The statement can remove a parent */
  u8 hasChildUpdates;
  int nChildWrite;     /* More than 1 if the statement can write one child twice */
  FKey *pFKey;
  Table *pParent;
  Index *pIndex;       /* The parent's unique index, or NULL for its rowid */
  int *aiChild;        /* The child's column for each column of pIndex, or NULL if there is one */
  KeyHandler *pParentCheck;
  KeyHandler *pChildCheck;
  struct QueuedKey *pNext;
} QueuedKey;

struct KeyHandler {
  int iIndex;
  u8 eKind;
  int nValue;          /* The values in an event's record */
  int *aiOffset;       /* The offset of each in the row image */
  int addr;            /* The handler's first instruction in the dispatcher */
  Table *pTab;
  QueuedKey *pKey;     /* A check's key */
  int lblCheck;        /* HANDLER_PARENT_CHECK: its subroutine */
  u8 isUpdate;         /* HANDLER_PARENT_ROW: the operation, and its keys from oldest to newest */
  int nKey;
  QueuedKey **apKey;
  Trigger *pTrigger;   /* HANDLER_TRIGGER: the trigger and its conflict policy */
  int orconf;
  StubEvent event;     /* HANDLER_FUNCTION: what fires the stub pTrigger */
};

typedef struct KeyProgram {
  QueuedKey *pKeys;
  int nHandler;
  KeyHandler **apHandler;
  SubProgram *pDispatcher;
  u8 hasTriggerEvents;
  int addrLastDispatch;  /* The KEY_OP_START_DISPATCH at the end of the statement */
  u8 holdsEvents;        /* That instruction only moves the queue to pHeldQueue */
  u8 hasNewEvents;       /* It has queued an action or a trigger since the start of the last release */
  void *pHeldQueue;
} KeyProgram;

/* The addresses of these are the SubProgram.token of the dispatcher and of each action. */
static char dispatcherToken, actionToken;

static void tenureFreeKeyProgram(sqlite3 *db, KeyProgram *pProgram){
  for(QueuedKey *pKey=pProgram->pKeys, *pNext; pKey; pKey=pNext){
    pNext = pKey->pNext;
    sqlite3DbFree(db, pKey->description.zSignature);
    sqlite3DbFree(db, pKey->description.zTable);
    sqlite3DbFree(db, pKey->description.zName);
    sqlite3DbFree(db, pKey->aiChild);
    sqlite3DbFree(db, pKey);
  }
  for(int i=0; i<pProgram->nHandler; i++){
    sqlite3DbFree(db, pProgram->apHandler[i]->aiOffset);
    sqlite3DbFree(db, pProgram->apHandler[i]->apKey);
    sqlite3DbFree(db, pProgram->apHandler[i]);
  }
  sqlite3DbFree(db, pProgram->apHandler);
  sqlite3DbFree(db, pProgram);
}

/* Returns whether the text of a key at z has the marker of NOT VALID, which precedes its REFERENCES. */
static int isMarkedNotValid(const char *z){
  static const char zMarker[] = "/*tenure {\"validated\":false";
  for(int eToken=0; *z && eToken!=TK_REFERENCES; z+=sqlite3GetToken((const u8*)z, &eToken)){
    if( strncmp(z, zMarker, sizeof(zMarker)-1)==0 ) return 1;
  }
  return 0;
}

/* Stores the name, the validity and the creation number of a key that has just been parsed. `definition/constraint.rs`
** in the translator writes them. */
static void tenureReadKeyName(Parse *pParse, FKey *pFKey){
  static const char zMarker[] = "FOREIGN KEY /*tenure {\"created\":";
  Token *pName = &pParse->u1.cr.constraintName;
  if( !pParse->db->init.busy || pName->n==0 ) return;
  const char *zNext = pName->z + pName->n;
  while( sqlite3Isspace(*zNext) ) zNext++;
  /* The parser keeps a name for the constraints that follow its own. */
  if( sqlite3StrNICmp(zNext, "FOREIGN", 7) && sqlite3StrNICmp(zNext, "REFERENCES", 10) ) return;
  char *zName = sqlite3NameFromToken(pParse->db, pName);
  FKey *pPrevious = pFKey->pNextFrom;
  if( zName && pPrevious && pPrevious->zName && strcmp(zName, pPrevious->zName)==0 ){
    sqlite3DbFree(pParse->db, zName);
    return;
  }
  pFKey->zName = zName;
  pFKey->isNotValid = isMarkedNotValid(zNext);
  if( strncmp(zNext, zMarker, sizeof(zMarker)-1)==0 ){
    pFKey->iCreation = sqlite3Atoi(zNext+sizeof(zMarker)-1);
  }
}

/* This and every function below that returns a pointer returns NULL after an error. */
static KeyProgram *getKeyProgram(Parse *pParse){
  Vdbe *v = sqlite3ParseToplevel(pParse)->pVdbe;
  if( pParse->nErr ) return 0;
  if( !v->pKeyProgram ) v->pKeyProgram = sqlite3DbMallocZero(pParse->db, sizeof(KeyProgram));
  return v->pKeyProgram;
}

static int countOlderKeys(FKey *pFKey){
  int nKey = 0;
  while( (pFKey = pFKey->pNextFrom)!=0 ) nKey++;
  return nKey;
}

/* A signature identifies a key on every connection. It changes if either table is renamed or copied. */
static char *formatKeySignature(sqlite3 *db, FKey *pFKey, Table *pParent){
  return sqlite3MPrintf(db, "%u %u %d %d %Q %Q %Q", pFKey->pFrom->tnum, pParent->tnum,
      sqlite3SchemaToIndex(db, pParent->pSchema), countOlderKeys(pFKey),
      pFKey->pFrom->zName, pParent->zName, pFKey->zName);
}

static int getParentColumn(QueuedKey *pKey, int i){
  return pKey->pIndex ? pKey->pIndex->aiColumn[i] : pKey->pParent->iPKey;
}

static int getChildColumn(QueuedKey *pKey, int i){
  return pKey->aiChild ? pKey->aiChild[i] : pKey->pFKey->aCol[0].iFrom;
}

static int getImageOffset(Table *pTab, int iCol){
  return iCol<0 || iCol==pTab->iPKey ? 0 : 1 + sqlite3TableColumnToStorage(pTab, iCol);
}

/* A row's identity is its rowid, or the primary key of a table without one. */
static int countIdentityColumns(Table *pTab){
  return HasRowid(pTab) ? 1 : sqlite3PrimaryKeyIndex(pTab)->nKeyCol;
}

static int getIdentityColumn(Table *pTab, int i){
  return HasRowid(pTab) ? XN_ROWID : sqlite3PrimaryKeyIndex(pTab)->aiColumn[i];
}

static QueuedKey *getQueuedKey(Parse *pParse, FKey *pFKey){
  sqlite3 *db = pParse->db;
  KeyProgram *pProgram = getKeyProgram(pParse);
  if( !pProgram ) return 0;
  for(QueuedKey *pKey=pProgram->pKeys; pKey; pKey=pKey->pNext){
    if( pKey->pFKey==pFKey ) return pKey;
  }
  int iDb = sqlite3SchemaToIndex(db, pFKey->pFrom->pSchema);
  QueuedKey key = {.pFKey = pFKey, .pNext = pProgram->pKeys};
  key.pParent = sqlite3LocateTable(pParse, 0, pFKey->zTo, db->aDb[iDb].zDbSName);
  if( !key.pParent ) return 0;
  if( sqlite3FkLocateIndex(pParse, key.pParent, pFKey, &key.pIndex, &key.aiChild) ) return 0;
  QueuedKey *pKey = sqlite3DbMallocRaw(db, sizeof(QueuedKey));
  if( !pKey ){
    sqlite3DbFree(db, key.aiChild);
    return 0;
  }
  *pKey = key;
  pKey->description = (KeyDescription){
    .zSignature = formatKeySignature(db, pFKey, key.pParent),
    .zTable = sqlite3DbStrDup(db, pFKey->pFrom->zName),
    .zName = sqlite3DbStrDup(db, pFKey->zName),
    .iOrdinal = countOlderKeys(pFKey),
    .isDeferrable = pFKey->isDeferrable,
    .isDeferred = pFKey->isDeferred
  };
  return pProgram->pKeys = pKey;
}

static KeyHandler *addKeyHandler(Parse *pParse, int eKind, Table *pTab){
  sqlite3 *db = pParse->db;
  KeyProgram *pProgram = getKeyProgram(pParse);
  KeyHandler *pHandler = pProgram ? sqlite3DbMallocRaw(db, sizeof(KeyHandler)) : 0;
  if( !pHandler ) return 0;
  *pHandler = (KeyHandler){.eKind = eKind, .pTab = pTab};
  pProgram->apHandler = sqlite3ArrayAllocate(db, pProgram->apHandler, sizeof(KeyHandler*),
      &pProgram->nHandler, &pHandler->iIndex);
  if( pHandler->iIndex<0 ){
    sqlite3DbFree(db, pHandler);
    return 0;
  }
  return pProgram->apHandler[pHandler->iIndex] = pHandler;
}

/* Adds the value at iOffset of the row image to the events of pHandler. */
static void addEventValue(Parse *pParse, KeyHandler *pHandler, int iOffset){
  int i;
  for(i=0; i<pHandler->nValue; i++){
    if( pHandler->aiOffset[i]==iOffset ) return;
  }
  pHandler->aiOffset =
      sqlite3ArrayAllocate(pParse->db, pHandler->aiOffset, sizeof(int), &pHandler->nValue, &i);
  if( i>=0 ) pHandler->aiOffset[i] = iOffset;
}

/* Its events hold the removed key value. */
static KeyHandler *getParentCheck(Parse *pParse, QueuedKey *pKey){
  if( pKey->pParentCheck ) return pKey->pParentCheck;
  KeyHandler *pHandler = addKeyHandler(pParse, HANDLER_PARENT_CHECK, pKey->pParent);
  if( !pHandler ) return 0;
  pHandler->pKey = pKey;
  for(int i=0; i<pKey->pFKey->nCol; i++){
    addEventValue(pParse, pHandler, getImageOffset(pKey->pParent, getParentColumn(pKey, i)));
  }
  return pKey->pParentCheck = pHandler;
}

/* Its events hold the identity of the child. */
static KeyHandler *getChildCheck(Parse *pParse, QueuedKey *pKey){
  if( pKey->pChildCheck ) return pKey->pChildCheck;
  Table *pChild = pKey->pFKey->pFrom;
  KeyHandler *pHandler = addKeyHandler(pParse, HANDLER_CHILD_CHECK, pChild);
  if( !pHandler ) return 0;
  pHandler->pKey = pKey;
  for(int i=0; i<countIdentityColumns(pChild); i++){
    addEventValue(pParse, pHandler, getImageOffset(pChild, getIdentityColumn(pChild, i)));
  }
  return pKey->pChildCheck = pHandler;
}

/* lblJump is 0 if the operation never jumps. Its opcode still needs an address. */
static void codeKeyOp(Parse *pParse, int eOp, int p1, int lblJump, KeyHandler *pHandler){
  if( !lblJump ) lblJump = sqlite3VdbeCurrentAddr(pParse->pVdbe) + 1;
  sqlite3VdbeAddOp3(pParse->pVdbe, OP_FkIfZero, p1, lblJump, pHandler ? pHandler->iIndex : 0);
  sqlite3VdbeChangeP5(pParse->pVdbe, eOp);
}

static int allocateRegisters(Parse *pParse, int nReg){
  pParse->nMem += nReg;
  return pParse->nMem - nReg + 1;
}

/* Stores in regRecord the event of pHandler for the row image at regImage. */
static void codeEventRecord(Parse *pParse, KeyHandler *pHandler, int regImage, int regRecord){
  int regValues = sqlite3GetTempRange(pParse, pHandler->nValue);
  for(int i=0; i<pHandler->nValue; i++){
    sqlite3VdbeAddOp2(pParse->pVdbe, OP_SCopy, regImage+pHandler->aiOffset[i], regValues+i);
  }
  sqlite3VdbeAddOp3(pParse->pVdbe, OP_MakeRecord, regValues, pHandler->nValue, regRecord);
  sqlite3ReleaseTempRange(pParse, regValues, pHandler->nValue);
}
