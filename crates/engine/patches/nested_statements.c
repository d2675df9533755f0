/* What `src/sqlite/routine_hook.rs` needs to run statements from inside another one. */

/* The statement's reads see only the first nWrite writes of the transaction's buffer. A negative value shows all. */
void tenure_set_statement_snapshot(sqlite3_stmt *pStmt, i64 nWrite){
  ((Vdbe*)pStmt)->iSnapshotEnd = nWrite + 1;
}

/* `RawSubtransaction` in Rust. */
typedef struct Subtransaction {
  int nSavepoint;
  int nStatement;
} Subtransaction;

/* Like SAVEPOINT, which SQLite refuses while a statement writes. The journals of the running statements count as
** savepoints until the subtransaction ends, since a B-tree opens only those at its first write. */
int tenure_begin_subtransaction(sqlite3 *db, Subtransaction *p){
  *p = (Subtransaction){db->nSavepoint, db->nStatement};
  int rc = sqlite3VtabSavepoint(db, SAVEPOINT_BEGIN, db->nSavepoint + db->nStatement);
  if( rc ) return rc;
  db->nSavepoint += db->nStatement + 1;
  db->nStatement = 0;
  return isBuffered(db->aDb[0].pBt) ? sqlite3BtreeBeginStmt(db->aDb[0].pBt, db->nSavepoint) : SQLITE_OK;
}

static int endSavepoint(sqlite3 *db, int op, int iSavepoint){
  int rc = SQLITE_OK;
  for(int i=0; rc==SQLITE_OK && i<db->nDb; i++) rc = sqlite3BtreeSavepoint(db->aDb[i].pBt, op, iSavepoint);
  return rc ? rc : sqlite3VtabSavepoint(db, op, iSavepoint);
}

/* Returns SQLITE_ABORT if an error has rolled back SQLite's whole transaction. */
int tenure_end_subtransaction(sqlite3 *db, const Subtransaction *p, _Bool isUndone, _Bool hasSchemaChange){
  int iSavepoint = p->nSavepoint + p->nStatement;
  if( db->autoCommit ) return SQLITE_ABORT;
  int rc = isUndone ? endSavepoint(db, SAVEPOINT_ROLLBACK, iSavepoint) : SQLITE_OK;
  if( rc==SQLITE_OK ) rc = endSavepoint(db, SAVEPOINT_RELEASE, iSavepoint);
  db->nSavepoint = p->nSavepoint;
  db->nStatement = p->nStatement;
  if( isUndone && hasSchemaChange ){
    sqlite3ResetAllSchemasOfConnection(db);
    db->mDbFlags |= DBFLAG_SchemaChange;
  }
  return rc;
}

static int findVolatileCall(Walker *pWalker, Expr *pExpr){
  return pExpr->op==TK_FUNCTION && strcmp(pExpr->u.zToken, VOLATILE_CALL_NAME)==0 ? WRC_Abort : WRC_Continue;
}

int tenure_count_running_writes(sqlite3 *db){
  return db->nVdbeWrite;
}
