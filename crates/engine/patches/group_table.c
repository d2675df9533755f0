/*
** The hash table of a GROUP BY, for OP_GroupTable. `hashed_groups.c` generates that instruction.
**
** A group has its keys, and the values of the accumulator's registers. The registers own those values while the group
** is the current one. Once the table has refused a group it takes no other, so no group has rows in both the table and
** the sorter.
*/

#define MAX_GROUP_TABLE_SIZE (48<<20)
#define SMALL_GROUP_TABLE_SIZE 2048
/* The table asks whether the database has spare memory after each growth by this much. */
#define GROUP_MEMORY_CHECK_INTERVAL (256<<10)
/* Stands for the state of an aggregate that SQLite does not allocate. */
#define FOREIGN_STATE_SIZE 96

int tenure_has_spare_memory(unsigned long long nByte);

enum GroupOperation {
  GROUP_FIND,     /* Makes the group of the keys at P3 the current one. Jumps to P2 if there is no space for it */
  GROUP_NEXT_KEY, /* Stores the keys of the next group at P3. Jumps to P2 after the last */
  GROUP_TAKE      /* If the keys at P3 have a group, moves its accumulator to the registers and jumps to P2 */
};

enum KeyHash { HASH_BYTES, HASH_UNPADDED, HASH_DIGITS };

/* The P4 of GROUP_FIND. */
typedef struct GroupLayout {
  char zEmpty[1];     /* EXPLAIN shows a P4_DYNAMIC as a string */
  int mxByte;
  int regUsed;        /* True once the accumulator has a row */
  int regColumn, nColumn;
  int regFunction, nFunction;
  int nKey;
  struct { CollSeq *pColl; enum KeyHash eHash; } aKey[FLEXARRAY];
} GroupLayout;

typedef struct Group {
  struct Group *pNext;      /* In the order of insertion */
  struct Group *pCollision;
  u64 hash;
  Mem aMem[FLEXARRAY];      /* The keys, the columns and the functions */
} Group;

typedef struct GroupTable {
  const GroupLayout *pLayout;
  int nKey, nMem;
  Group **apBucket;
  u32 nBucket, nGroup;      /* nBucket is a power of 2 */
  Group *pFirst, *pLast;
  Group *pCurrent;
  Group *pNextKey;
  i64 nByte, nCheckedByte;
  u8 isCurrentNew, isFull, isComplete;
} GroupTable;

static void freeGroupTable(void *pArg){
  GroupTable *pTable = pArg;
  for(Group *pGroup=pTable->pFirst, *pNext; pGroup; pGroup=pNext){
    int nOwned = pGroup==pTable->pCurrent ? pTable->nKey : pTable->nMem;
    for(int i=0; i<nOwned; i++) sqlite3VdbeMemRelease(&pGroup->aMem[i]);
    pNext = pGroup->pNext;
    sqlite3_free(pGroup);
    recordUninterruptibleWork(64);
  }
  sqlite3_free(pTable->apBucket);
  sqlite3_free(pTable);
}

static u64 mixHash(u64 hash, u64 value){
  hash = (hash ^ value) * 0x9e3779b97f4a7c15ULL;
  return hash ^ (hash>>32);
}

/* Values that sqlite3MemCompare() finds equal have the same hash. */
static u64 hashKey(u64 hash, const Mem *pKey, enum KeyHash eHash){
  u64 word = 0;
  if( pKey->flags & MEM_Null ) return mixHash(hash, 1);
  if( pKey->flags & (MEM_Int|MEM_IntReal) ) return mixHash(hash, (u64)pKey->u.i);
  if( pKey->flags & MEM_Real ){
    i64 integer = sqlite3RealToI64(pKey->u.r);
    if( (double)integer==pKey->u.r ) return mixHash(hash, (u64)integer);
    memcpy(&word, &pKey->u.r, sizeof(word));
    return mixHash(hash, word);
  }
  const char *z = pKey->z;
  int n = pKey->n, i = 0;
  if( n>1024 ) recordUninterruptibleWork(n);
  if( (pKey->flags & MEM_Str) && eHash==HASH_DIGITS ){
    for(; i<n; i++){
      if( z[i]>'0' && z[i]<='9' ) hash = mixHash(hash, (u64)z[i]);
    }
    return hash;
  }
  while( (pKey->flags & MEM_Str) && eHash==HASH_UNPADDED && n>0 && z[n-1]==' ' ) n--;
  for(; i+8<=n; i+=8){
    memcpy(&word, z+i, 8);
    hash = mixHash(hash, word);
  }
  for(word=0; i<n; i++) word = word<<8 | (u8)z[i];
  return mixHash(hash, word);
}

/* Returns 0 if aKey has no group. */
static Group *findGroup(const GroupTable *pTable, const Mem *aKey, u64 *pHash){
  const GroupLayout *pLayout = pTable->pLayout;
  u64 hash = 0;
  int i;
  for(i=0; i<pLayout->nKey; i++) hash = hashKey(hash, &aKey[i], pLayout->aKey[i].eHash);
  *pHash = hash = mixHash(hash, 0);
  for(Group *pGroup=pTable->nBucket ? pTable->apBucket[hash & (pTable->nBucket-1)] : 0; pGroup; pGroup=pGroup->pCollision){
    if( pGroup->hash==hash ){
      for(i=0; i<pLayout->nKey && sqlite3MemCompare(&aKey[i], &pGroup->aMem[i], pLayout->aKey[i].pColl)==0; i++){}
      if( i==pLayout->nKey ) return pGroup;
    }
    recordUninterruptibleWork(16);
  }
  return 0;
}

/* Returns the register of the i-th value of an accumulator. */
static Mem *getStateRegister(const GroupLayout *pLayout, Mem *aMem, int i){
  return &aMem[i<pLayout->nColumn ? pLayout->regColumn+i : pLayout->regFunction+i-pLayout->nColumn];
}

static i64 measureState(const Mem *pState){
  if( (pState->flags & MEM_Agg)==0 ) return pState->szMalloc;
  /* The state of min() and max() is a value. */
  if( pState->u.pDef->funcFlags & SQLITE_FUNC_MINMAX ) return pState->szMalloc + ((Mem*)pState->z)->szMalloc;
  return pState->szMalloc + (pState->u.pDef->funcFlags & SQLITE_FUNC_BUILTIN ? 0 : FOREIGN_STATE_SIZE);
}

/* Moves the accumulator of the current group out of the registers, and that of pNew into them. Either may be 0. */
static int switchGroup(sqlite3 *db, GroupTable *pTable, Mem *aMem, Group *pNew){
  const GroupLayout *pLayout = pTable->pLayout;
  Group *pOld = pTable->pCurrent;
  int nState = pTable->nMem - pTable->nKey;
  for(int i=0; pOld && i<pLayout->nColumn; i++){
    Mem *pColumn = &aMem[pLayout->regColumn+i];
    if( (pColumn->flags & MEM_Ephem) && sqlite3VdbeMemMakeWriteable(pColumn) ) return SQLITE_NOMEM_BKPT;
  }
  for(int i=0; i<nState; i++){
    Mem *pRegister = getStateRegister(pLayout, aMem, i);
    if( pOld ){
      pOld->aMem[pTable->nKey+i] = *pRegister;
      if( pTable->isCurrentNew ) pTable->nByte += measureState(pRegister);
    }else{
      sqlite3VdbeMemRelease(pRegister);
    }
    if( pNew ){
      *pRegister = pNew->aMem[pTable->nKey+i];
    }else{
      initMemArray(pRegister, 1, db, MEM_Null);
      pRegister->n = 0;  /* The number of steps of an aggregate */
    }
  }
  pTable->pCurrent = pNew;
  pTable->isCurrentNew = 0;
  return SQLITE_OK;
}

static int hasSpaceForGroup(GroupTable *pTable){
  if( pTable->nByte>=pTable->pLayout->mxByte ) pTable->isFull = 1;
  if( !pTable->isFull && pTable->nByte>=pTable->nCheckedByte+GROUP_MEMORY_CHECK_INTERVAL ){
    pTable->nCheckedByte = pTable->nByte;
    pTable->isFull = !tenure_has_spare_memory(8*pTable->nByte);
  }
  return !pTable->isFull;
}

static void linkGroup(GroupTable *pTable, Group *pGroup){
  Group **ppBucket = &pTable->apBucket[pGroup->hash & (pTable->nBucket-1)];
  pGroup->pCollision = *ppBucket;
  *ppBucket = pGroup;
}

static int growBuckets(GroupTable *pTable){
  u32 nBucket = MAX(64, 4*pTable->nBucket);
  setAllocatingRowBuffer(1);
  Group **apBucket = sqlite3MallocZero(nBucket*sizeof(Group*));
  setAllocatingRowBuffer(0);
  if( apBucket==0 ) return SQLITE_NOMEM_BKPT;
  sqlite3_free(pTable->apBucket);
  pTable->nByte += (nBucket-pTable->nBucket)*sizeof(Group*);
  pTable->apBucket = apBucket;
  pTable->nBucket = nBucket;
  for(Group *pGroup=pTable->pFirst; pGroup; pGroup=pGroup->pNext){
    linkGroup(pTable, pGroup);
    recordUninterruptibleWork(32);
  }
  return SQLITE_OK;
}

/* The new group is pTable->pLast. */
static int addGroup(sqlite3 *db, GroupTable *pTable, const Mem *aKey, u64 hash){
  i64 nByte = offsetof(Group, aMem) + pTable->nMem*sizeof(Mem);
  if( pTable->nGroup==pTable->nBucket && growBuckets(pTable) ) return SQLITE_NOMEM_BKPT;
  Group *pGroup = sqlite3MallocZero(nByte);
  if( pGroup==0 ) return SQLITE_NOMEM_BKPT;
  pGroup->hash = hash;
  initMemArray(pGroup->aMem, pTable->nMem, db, MEM_Null);
  *(pTable->pLast ? &pTable->pLast->pNext : &pTable->pFirst) = pGroup;
  pTable->pLast = pGroup;
  pTable->nGroup++;
  linkGroup(pTable, pGroup);
  for(int i=0; i<pTable->nKey; i++){
    if( sqlite3VdbeMemCopy(&pGroup->aMem[i], &aKey[i]) ) return SQLITE_NOMEM_BKPT;
    nByte += pGroup->aMem[i].szMalloc;
  }
  pTable->nByte += nByte;
  return SQLITE_OK;
}

static int selectGroup(sqlite3 *db, GroupTable *pTable, Mem *aMem, Mem *aKey, int *pIsRefused){
  u64 hash;
  for(int i=0; i<pTable->nKey; i++){
    if( ExpandBlob(&aKey[i]) ) return SQLITE_NOMEM_BKPT;
  }
  Group *pGroup = findGroup(pTable, aKey, &hash);
  int isNew = pGroup==0;
  if( isNew ){
    *pIsRefused = !hasSpaceForGroup(pTable);
    if( *pIsRefused ) return SQLITE_OK;
    if( addGroup(db, pTable, aKey, hash) ) return SQLITE_NOMEM_BKPT;
    pGroup = pTable->pLast;
  }
  if( pGroup!=pTable->pCurrent ){
    if( switchGroup(db, pTable, aMem, pGroup) ) return SQLITE_NOMEM_BKPT;
    pTable->isCurrentNew = isNew;
  }
  sqlite3VdbeMemSetInt64(&aMem[pTable->pLayout->regUsed], !isNew);
  return SQLITE_OK;
}

static int copyNextKey(sqlite3 *db, GroupTable *pTable, Mem *aMem, Mem *aKey, int *pIsDone){
  if( !pTable->isComplete ){
    if( switchGroup(db, pTable, aMem, 0) ) return SQLITE_NOMEM_BKPT;
    sqlite3VdbeMemSetInt64(&aMem[pTable->pLayout->regUsed], 0);
    pTable->pNextKey = pTable->pFirst;
    pTable->isComplete = 1;
  }
  *pIsDone = pTable->pNextKey==0;
  if( *pIsDone ) return SQLITE_OK;
  for(int i=0; i<pTable->nKey; i++) sqlite3VdbeMemShallowCopy(&aKey[i], &pTable->pNextKey->aMem[i], MEM_Ephem);
  pTable->pNextKey = pTable->pNextKey->pNext;
  return SQLITE_OK;
}

static int takeGroup(sqlite3 *db, GroupTable *pTable, Mem *aMem, const Mem *aKey){
  u64 hash;
  Group *pGroup = findGroup(pTable, aKey, &hash);
  for(int i=0; pGroup && i<pTable->nMem-pTable->nKey; i++){
    Mem *pRegister = getStateRegister(pTable->pLayout, aMem, i), *pState = &pGroup->aMem[pTable->nKey+i];
    sqlite3VdbeMemRelease(pRegister);
    *pRegister = *pState;
    initMemArray(pState, 1, db, MEM_Null);
  }
  return pGroup!=0;
}

/* Runs pOp, whose register P1 is NULL or points to the table. Sets *pMustJump if the program continues at P2. */
static SQLITE_NOINLINE int runGroupOperation(sqlite3 *db, const Op *pOp, Mem *aMem, int *pMustJump){
  Mem *pOwner = &aMem[pOp->p1], *aKey = &aMem[pOp->p3];
  GroupTable *pTable = pOwner->flags & MEM_Dyn ? (GroupTable*)pOwner->z : 0;
  *pMustJump = 0;
  switch( (enum GroupOperation)pOp->p5 ){
    case GROUP_FIND:
      if( pTable==0 ){
        const GroupLayout *pLayout = pOp->p4.p;
        if( (pTable = sqlite3MallocZero(sizeof(*pTable)))==0 ) return SQLITE_NOMEM_BKPT;
        pTable->pLayout = pLayout;
        pTable->nKey = pLayout->nKey;
        pTable->nMem = pLayout->nKey + pLayout->nColumn + pLayout->nFunction;
        sqlite3VdbeMemSetPointer(pOwner, pTable, "tenure_groups", freeGroupTable);
      }
      return selectGroup(db, pTable, aMem, aKey, pMustJump);
    case GROUP_NEXT_KEY:
      *pMustJump = 1;
      return pTable ? copyNextKey(db, pTable, aMem, aKey, pMustJump) : SQLITE_OK;
    case GROUP_TAKE:
      *pMustJump = pTable && takeGroup(db, pTable, aMem, aKey);
  }
  return SQLITE_OK;
}
