"""The audited tables, which Tenure and plain SQLite both run.

Every writing transaction, except an increment or an entry, ends by inserting its id into `ledger`, whose trigger
adds it to `commit_order`. The row of `last_commit` stays locked from then on, so positions ascend in
commit order. No transaction waits for another lock afterwards.
Neither table has a unique key on the id, so a transaction that ran twice appears twice.
"""

import hashlib
import json
import random
from collections.abc import Callable
from typing import Any

from record import FinalState, get_time

ACCOUNT_COUNT = 40
COUNTER_COUNT = 4
SEAT_COUNT = 2
# One page each. Together they exceed a small writer's cache, so that reads reach the page servers.
DOCUMENT_COUNT = 10_000

SCHEMA = f"""
CREATE TABLE ledger (transaction_id TEXT);
CREATE TABLE commit_order (position INTEGER PRIMARY KEY, transaction_id TEXT);
CREATE TABLE last_commit (position INTEGER);
INSERT INTO last_commit VALUES (0);
CREATE TRIGGER record_order AFTER INSERT ON ledger BEGIN
  UPDATE last_commit SET position = position + 1;
  INSERT INTO commit_order SELECT position, new.transaction_id FROM last_commit;
END;
CREATE TABLE entries (transaction_id TEXT);
CREATE TABLE first_writes (transaction_id TEXT);
CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, padding TEXT);
CREATE INDEX accounts_by_balance ON accounts (balance);
CREATE TABLE orders (id INTEGER PRIMARY KEY, account_id INTEGER REFERENCES accounts, note TEXT);
CREATE INDEX orders_by_account ON orders (account_id);
CREATE TABLE order_lines (order_id INTEGER REFERENCES orders ON DELETE CASCADE, item TEXT);
CREATE INDEX lines_by_order ON order_lines (order_id);
CREATE TABLE claims (name TEXT PRIMARY KEY, owner TEXT) WITHOUT ROWID;
CREATE TABLE documents (id INTEGER PRIMARY KEY, version INTEGER, editor TEXT, body BLOB);
CREATE TRIGGER record_edit AFTER UPDATE OF editor ON documents BEGIN
  UPDATE documents SET version = version + 1 WHERE id = new.id * 7 % {DOCUMENT_COUNT};
  INSERT INTO ledger VALUES (new.editor);
END;
CREATE TABLE counters (id INTEGER PRIMARY KEY, n INTEGER, padding TEXT);
CREATE TABLE seats (id INTEGER PRIMARY KEY, booking_count INTEGER, editor TEXT);
CREATE TRIGGER record_seat_update AFTER UPDATE OF editor ON seats BEGIN
  INSERT INTO ledger VALUES (new.editor);
END;
CREATE TABLE shifts (day INTEGER, owner TEXT);
CREATE TABLE tokens (
  id INTEGER PRIMARY KEY,
  name TEXT UNIQUE,
  owner TEXT,
  account_id INTEGER REFERENCES accounts,
  payer_id INTEGER REFERENCES accounts DEFERRABLE INITIALLY DEFERRED,
  amount INTEGER NOT NULL CHECK (amount >= 0)
);
CREATE TRIGGER record_token AFTER INSERT ON tokens BEGIN
  INSERT INTO ledger VALUES (new.owner);
END;
CREATE TRIGGER check_token BEFORE INSERT ON tokens BEGIN
  SELECT RAISE(ROLLBACK, 'invalid owner') WHERE new.owner = 'rollback';
  SELECT RAISE(FAIL, 'invalid owner') WHERE new.owner = 'fail';
END;
CREATE TABLE imports (remaining_row_count INTEGER, transaction_id TEXT);
CREATE TABLE import_sizes (transaction_id TEXT, row_count INTEGER);
CREATE TRIGGER finish_import AFTER INSERT ON imports WHEN new.remaining_row_count = 0 BEGIN
  INSERT INTO import_sizes SELECT new.transaction_id, count(*) FROM imports;
  DELETE FROM imports;
  INSERT INTO ledger VALUES (new.transaction_id);
END;
WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT {ACCOUNT_COUNT})
  INSERT INTO accounts SELECT id, 100, hex(zeroblob(300)) FROM ids;
INSERT INTO counters SELECT id, 0, hex(zeroblob(1500)) FROM accounts WHERE id < {COUNTER_COUNT};
INSERT INTO seats SELECT id, 0, '' FROM accounts WHERE id < {SEAT_COUNT};
INSERT INTO tokens VALUES (1, 'schema', 'schema', 0, 0, 0);
"""

ADD_BALANCE = "UPDATE accounts SET balance = balance + %s WHERE id = %s"
INSERT_LEDGER = "INSERT INTO ledger VALUES (%s)"
SELECT_LAST_COMMIT = "SELECT transaction_id FROM commit_order ORDER BY position DESC LIMIT 1"

Query = Callable[[str], list[Any]]


def choose_account() -> int:
    return int(ACCOUNT_COUNT * random.random() ** 3)


def choose_document() -> int:
    return int(DOCUMENT_COUNT * random.random() ** 2)


def format_slow_count(count: int) -> str:
    series = f"r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < {count})"
    return f"(WITH RECURSIVE {series} SELECT count(*) FROM r)"


def compute_table_digests(query: Query) -> dict[str, str]:
    digests = {}
    tables = ["ledger", "commit_order", "accounts", "orders", "order_lines", "claims", "documents"]
    tables += ["seats", "shifts", "tokens", "imports", "import_sizes", "first_writes"]
    columns = {
        "documents": "id, version, editor, hex(substr(body, length(body) - 11))",
        "tokens": "owner, coalesce(name, '')",
    }
    for table in tables:
        rows = sorted(query(f"SELECT {columns.get(table, '*')} FROM {table}"), key=repr)
        digests[table] = f"{len(rows)} rows {hashlib.sha256(json.dumps(rows).encode()).hexdigest()}"
    return digests


def read_final_state(database: str, source: str, query: Query) -> FinalState:
    problems = query("PRAGMA integrity_check") + query("PRAGMA foreign_key_check")
    return FinalState(
        start=get_time(),
        database=database,
        source=source,
        commit_order=[
            id for (id,) in query("SELECT transaction_id FROM commit_order ORDER BY position")
        ],
        table_digests=compute_table_digests(query),
        counters=[n for (n,) in query("SELECT n FROM counters ORDER BY id")],
        token_ids=dict(query("SELECT owner, id FROM tokens")),
        entry_counts=dict(query("SELECT transaction_id, count(*) FROM entries GROUP BY 1")),
        integrity=" ".join(str(value) for row in problems for value in row),
    )
