"""Writes that share no row, so that they commit side by side. Each row must be stored exactly once."""

import random
from collections.abc import Iterator

import psycopg
from record import FinalState, Transaction
from recorder import Recorder
from replay import Violation

# Plain SQLite cannot run these definitions, so they are not part of `SCHEMA`.
ENTRY_ROUTINES = """
CREATE FUNCTION add_entry(id text) RETURNS entries LANGUAGE sql
  AS 'INSERT INTO entries VALUES (id) RETURNING *';
CREATE FUNCTION add_entry_after_error(id text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO entries VALUES (id);
  BEGIN
    INSERT INTO entries VALUES (id || ' undone');
    RAISE EXCEPTION 'undo the block';
  EXCEPTION WHEN OTHERS THEN
    INSERT INTO entries VALUES (id);
  END;
END $$;
"""

INSERT_ENTRY = "INSERT INTO entries VALUES (%s)"
# Each statement, with the number of rows that it stores.
ENTRY_STATEMENTS = [
    (INSERT_ENTRY, 1),
    ("INSERT INTO entries SELECT %s FROM generate_series(1, 20)", 20),
    # Its result leaves the writer in several parts.
    (f"{INSERT_ENTRY} RETURNING repeat('x', 300000)", 1),
    ("SELECT row_to_json(add_entry(%s))", 1),
    ("SELECT add_entry_after_error(%s)", 2),
    (f"WITH added AS ({INSERT_ENTRY} RETURNING *) INSERT INTO entries SELECT * FROM added", 2),
]


def run_entry(recorder: Recorder) -> None:
    """Has no trigger, so simultaneous ones commit as one batch."""
    recorder.transaction.entry_count = 1
    recorder.is_committing = True
    recorder.send(INSERT_ENTRY, recorder.transaction.id)


def run_entry_statement(recorder: Recorder) -> None:
    statement, recorder.transaction.entry_count = random.choice(ENTRY_STATEMENTS)
    recorder.is_committing = True
    recorder.send(statement, recorder.transaction.id)


def run_entry_block(recorder: Recorder) -> None:
    transaction = recorder.transaction
    statements = random.choices(ENTRY_STATEMENTS, k=random.randint(1, 3))
    transaction.entry_count = sum(row_count for _, row_count in statements)
    level = random.choice(["SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED"])
    # A routine depends on the schema, which other transactions change.
    transaction.may_conflict = any("add_entry" in statement for statement, _ in statements)
    with recorder.open_transaction(f"BEGIN ISOLATION LEVEL {level}", has_ledger=False):
        for statement, _ in statements:
            recorder.send(statement, transaction.id)
            recorder.pause_randomly()
            if random.random() < 0.3:
                recorder.send("SAVEPOINT attempt")
                recorder.send(INSERT_ENTRY, f"{transaction.id} undone")
                recorder.execute_failing("SELECT 1 / 0", psycopg.errors.DivisionByZero)
                recorder.pause_randomly()
                recorder.send("ROLLBACK TO attempt")


def check_entries(transactions: list[Transaction], final: FinalState) -> Iterator[Violation]:
    writes = {t.id: t for t in transactions if t.entry_count}
    for id in final.entry_counts.keys() - writes.keys():
        yield Violation("unknown_commit", f"no client of {final.database} committed {id}")
    for id, transaction in writes.items():
        row_count = final.entry_counts.get(id, 0)
        details = f"{row_count} rows of {transaction}"
        if row_count == 0:
            if transaction.outcome == "committed":
                yield Violation("lost_commit", details)
        elif transaction.outcome == "failed":
            yield Violation("failed_but_committed", details)
        elif row_count > transaction.entry_count:
            yield Violation("duplicate_commit", details)
        elif row_count < transaction.entry_count:
            yield Violation("partial_commit", details)
