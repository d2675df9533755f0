"""The transactions that clients run."""

import contextlib
import random
import threading
import time
import uuid
from collections.abc import Callable

import autocommit
import entries
import locking
import psycopg
from record import Transaction, get_time
from recorder import Connection, Recorder, record_error
from schema import (
    ACCOUNT_COUNT,
    ADD_BALANCE,
    COUNTER_COUNT,
    DOCUMENT_COUNT,
    SELECT_LAST_COMMIT,
    choose_account,
    choose_document,
    format_slow_count,
)

Script = Callable[[Recorder], None]

SELECT_BALANCES = "SELECT id, balance FROM accounts ORDER BY id"


def run_load(recorder: Recorder) -> None:
    ids = "WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT %s)"
    insert = f"INSERT INTO documents {ids} SELECT id, 0, '', zeroblob(3000) FROM ids"
    with recorder.open_transaction(rollback_probability=0):
        recorder.execute(insert, DOCUMENT_COUNT)


def run_rewrite(recorder: Recorder) -> None:
    """Commits a record of several megabytes."""
    recorder.transaction.may_conflict = True
    body = "CAST(replace(hex(zeroblob(250)), '00', %s) AS BLOB)"
    update = f"UPDATE documents SET body = {body} WHERE id BETWEEN %s AND %s"
    first_id = choose_document()
    with recorder.open_transaction():
        recorder.execute(update, recorder.transaction.id, first_id, first_id + 2000)


def run_transfer(recorder: Recorder) -> None:
    recorder.transaction.may_deadlock = True
    amount = random.randint(1, 20)
    with recorder.open_transaction():
        recorder.execute(ADD_BALANCE, -amount, choose_account())
        if random.random() < 0.2:
            recorder.execute("SAVEPOINT attempt")
            recorder.execute(ADD_BALANCE, 1000, choose_account())
            recorder.roll_back_to("attempt")
        recorder.execute(ADD_BALANCE, amount, choose_account())
        if random.random() < 0.3:
            update = "UPDATE documents SET version = version + 1 WHERE id = %s"
            recorder.execute(update, choose_document())


def run_guarded_transfer(recorder: Recorder) -> None:
    recorder.transaction.may_conflict = recorder.transaction.may_deadlock = True
    amount = random.randint(1, 80)
    with recorder.open_transaction():
        if recorder.execute(f"{ADD_BALANCE} AND balance >= %s", -amount, choose_account(), amount):
            recorder.execute(f"{ADD_BALANCE} RETURNING balance", amount, choose_account())


def run_read_modify_write(recorder: Recorder) -> None:
    begin = random.choice(["BEGIN", "BEGIN", "BEGIN", "BEGIN IMMEDIATE"])
    recorder.transaction.may_conflict = recorder.transaction.may_deadlock = begin == "BEGIN"
    with recorder.open_transaction(begin):
        if random.random() < 0.3:
            recorder.execute("SELECT count(*) FROM accounts WHERE balance < %s", 50)
        for amount in [-7, 7]:
            account_id = choose_account()
            [(balance,)] = recorder.execute(
                "SELECT balance FROM accounts WHERE id = %s", account_id
            )
            update = "UPDATE accounts SET balance = %s WHERE id = %s"
            recorder.execute(update, balance + amount, account_id)


def run_order(recorder: Recorder) -> None:
    with recorder.open_transaction():
        order_id = recorder.insert_order(choose_account())
        if random.random() < 0.3:
            indexes = range(random.choice([3, 3, 50, 50, 1500]))
            rows = [(order_id, f"{recorder.transaction.id}-{index}") for index in indexes]
            recorder.copy_rows("order_lines", rows)
        else:
            line = "INSERT INTO order_lines VALUES (%s, %s)"
            recorder.execute(line, order_id, recorder.transaction.id)


def run_savepoints(recorder: Recorder) -> None:
    recorder.transaction.may_deadlock = True
    with recorder.open_transaction():
        recorder.execute("SAVEPOINT outer_scope")
        recorder.execute(ADD_BALANCE, 2, choose_account())
        recorder.execute("SAVEPOINT inner_scope")
        recorder.execute(ADD_BALANCE, 500, choose_account())
        recorder.execute_failing(
            "INSERT INTO seats VALUES (0, 0, '')", psycopg.errors.UniqueViolation
        )
        recorder.pause_randomly()
        recorder.roll_back_to("inner_scope")
        recorder.execute(ADD_BALANCE, -2, choose_account())
        end = random.choice(["RELEASE outer_scope", "ROLLBACK TO outer_scope"])
        # Without any of its writes, it is a transaction that has only read.
        starts_with_savepoint = recorder.transaction.statements[0][0] == "SAVEPOINT outer_scope"
        recorder.transaction.may_conflict = starts_with_savepoint and end.startswith("ROLLBACK")
        recorder.execute(end)


def run_cursor(recorder: Recorder) -> None:
    recorder.transaction.may_conflict = True
    with recorder.open_transaction(), recorder.open_cursor(SELECT_BALANCES):
        recorder.execute(ADD_BALANCE, random.choice([-1, 1]), random.randrange(ACCOUNT_COUNT))


def run_ignored_cleanup(recorder: Recorder) -> None:
    """Ignores errors as drivers and ORMs do, and takes a `COMMIT` without an error for a commit."""
    recorder.transaction.may_conflict = True
    recorder.begin_transaction()
    recorder.insert_ledger_row()
    if random.random() < 0.5:
        recorder.send("DECLARE numbers CURSOR FOR SELECT * FROM generate_series(1, 10)")
        recorder.send("MOVE 3 IN numbers")
        cleanup = ["CLOSE numbers"]
    else:
        recorder.send("SAVEPOINT optional")
        cleanup = ["SELECT 1", "ROLLBACK TO optional", "RELEASE optional"][random.randrange(2) :]
    time.sleep(random.expovariate(20))
    for sql in cleanup:
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            recorder.send(sql)
    recorder.is_committing = True
    recorder.send("COMMIT")


def run_write_after_long_read(recorder: Recorder) -> None:
    """Its read can outlast a handoff, after which the transaction follows alone."""
    recorder.transaction.may_conflict = True
    account_id = random.randrange(ACCOUNT_COUNT)
    select = f"SELECT balance, {format_slow_count(150_000)} FROM accounts WHERE id = %s"
    with recorder.open_transaction():
        [(balance, _)] = recorder.execute(select, account_id)
        recorder.execute("UPDATE accounts SET balance = %s WHERE id = %s", balance + 1, account_id)


def run_purge(recorder: Recorder) -> None:
    recorder.transaction.may_conflict = True
    with recorder.open_transaction():
        recorder.execute("DELETE FROM orders WHERE account_id = %s", choose_account())


def run_claim(recorder: Recorder) -> None:
    recorder.transaction.may_conflict = True
    name = f"name-{random.randrange(6)}"
    with recorder.open_transaction():
        insert = "INSERT INTO claims VALUES (%s, %s) ON CONFLICT DO NOTHING"
        if not recorder.execute(insert, name, recorder.transaction.id):
            recorder.execute("DELETE FROM claims WHERE name = %s RETURNING owner", name)


def run_schema_change(recorder: Recorder) -> None:
    with recorder.open_transaction("BEGIN IMMEDIATE"):
        recorder.execute("DROP INDEX orders_by_account")
        recorder.execute("CREATE INDEX orders_by_account ON orders (account_id)")


def run_increment(recorder: Recorder) -> None:
    """Skips the ledger, whose lock would keep it from committing together with others."""
    recorder.transaction.may_conflict = True
    counter_id = random.randrange(COUNTER_COUNT)
    with recorder.open_transaction(has_ledger=False):
        [(_, n)] = recorder.execute("SELECT id, n FROM counters WHERE id = %s", counter_id)
        recorder.execute("UPDATE counters SET n = %s WHERE id = %s", n + 1, counter_id)


def run_read(recorder: Recorder) -> None:
    if random.random() < 0.5:
        recorder.is_committing = True
        recorder.execute(f"SELECT ({SELECT_LAST_COMMIT}), sum(balance * id) FROM accounts")
        return
    with recorder.open_transaction(random.choice(["BEGIN", "BEGIN READ ONLY"]), has_ledger=False):
        recorder.execute(SELECT_LAST_COMMIT)
        if random.random() < 0.01:
            stream_documents(recorder)
        row_count = 3000 if random.random() < 0.02 else 5
        rows = "SELECT version FROM documents WHERE id >= %s ORDER BY id LIMIT %s"
        recorder.execute(f"SELECT sum(version) FROM ({rows})", choose_document(), row_count)
        recorder.execute("SELECT id, balance FROM accounts WHERE balance > %s ORDER BY id", 150)
        if random.random() < 0.2:
            with recorder.open_cursor(SELECT_BALANCES):
                recorder.execute("SELECT sum(booking_count) FROM seats")
        recorder.execute(
            "SELECT count(*), sum(length(note)) FROM orders WHERE account_id = %s", choose_account()
        )


def stream_documents(recorder: Recorder) -> None:
    """Reads megabytes slowly, so that the read outlasts a handoff. It records a sum of the rows."""
    query = f"SELECT version, body FROM documents WHERE id >= {choose_document()} ORDER BY id LIMIT 2000"
    versions = []
    with recorder.connection.cursor() as cursor:
        for version, _ in cursor.stream(query):
            versions.append(version)
            if len(versions) == 1:
                time.sleep(random.random())
    # `stream` discards an error that follows the last row.
    if recorder.connection.info.transaction_status == psycopg.pq.TransactionStatus.INERROR:
        raise psycopg.errors.SerializationFailure("the transaction failed after the last row")
    recorder.record_rows(
        f"SELECT count(*), sum(version) FROM ({query})", [(len(versions), sum(versions))]
    )


INTERRUPTED_SCRIPTS = [
    autocommit.run_edit,
    autocommit.run_seat_update,
    entries.run_entry_statement,
    entries.run_entry_block,
    run_transfer,
    run_guarded_transfer,
    run_order,
]


def run_with_timeout(recorder: Recorder) -> None:
    """The timeout is about as long as a freeze. A transaction that gets it must not commit."""
    setting, error = random.choice([("statement_timeout", "57014"), ("lock_timeout", "55P03")])
    recorder.transaction.expected_errors.append(error)
    recorder.changed_setting = setting
    recorder.send(f"SET {setting} = {random.randint(1, 20)}")
    random.choice(INTERRUPTED_SCRIPTS)(recorder)


def run_with_cancel(recorder: Recorder) -> None:
    """Ends the session, since the cancel could otherwise reach a later transaction."""

    def send_cancel() -> None:
        with contextlib.suppress(psycopg.OperationalError):
            recorder.connection.cancel_safe()

    recorder.transaction.expected_errors.append("57014")
    recorder.ends_session = True
    timer = threading.Timer(random.expovariate(1000), send_cancel)
    timer.start()
    try:
        random.choice(INTERRUPTED_SCRIPTS)(recorder)
    finally:
        timer.join()


AUTOCOMMIT_WEIGHTS: dict[Script, float] = {
    autocommit.run_autocommit: 8,
    autocommit.run_edit: 15,
    autocommit.run_seat_update: 3,
    autocommit.run_token: 10,
    autocommit.run_invalid_token: 5,
    autocommit.run_pipeline: 3,
    entries.run_entry: 15,
    entries.run_entry_statement: 8,
    run_read: 5,
}

MIXED_WEIGHTS: dict[Script, float] = AUTOCOMMIT_WEIGHTS | {
    autocommit.run_batch: 5,
    autocommit.run_import: 1,
    entries.run_entry_block: 15,
    locking.run_booking: 20,
    locking.run_abandoned_booking: 0.1,
    locking.run_advisory_lock: 10,
    locking.run_shift: 5,
    locking.run_unordered_locks: 5,
    run_rewrite: 0.2,
    run_transfer: 15,
    run_guarded_transfer: 10,
    run_read_modify_write: 8,
    run_order: 12,
    run_savepoints: 5,
    run_cursor: 3,
    run_ignored_cleanup: 3,
    run_write_after_long_read: 1,
    run_purge: 3,
    run_claim: 5,
    run_schema_change: 0.2,
    run_increment: 7,
    run_read: 20,
    run_with_timeout: 10,
    run_with_cancel: 1,
}

# Class 23 is that of violated constraints.
DEFINITE_ERRORS = ("23", "P0001", "40001", "40P01", "55P03", "57014", "57P02", "57P03")
COMMITTED_DETAIL_PREFIX = "Committed at LSN "


def run_random_transaction(
    connection: Connection, database: str, weights: dict[Script, float]
) -> Transaction:
    [script] = random.choices(list(weights), list(weights.values()))
    return run_transaction(connection, database, script)


def run_transaction(connection: Connection, database: str, script: Script) -> Transaction:
    kind = script.__name__.removeprefix("run_")
    transaction = Transaction(
        start=get_time(), database=database, id=uuid.uuid4().hex[:12], kind=kind
    )
    recorder = Recorder(connection, transaction)
    try:
        script(recorder)
    except psycopg.Error as error:
        transaction.end = get_time()
        record_error(transaction, error)
        detail = error.diag.message_detail or ""
        if recorder.is_committing and detail.startswith(COMMITTED_DETAIL_PREFIX):
            transaction.outcome = "committed"
        elif recorder.is_committing and not str(transaction.error).startswith(DEFINITE_ERRORS):
            transaction.outcome = "unknown"
        recorder.end_failed_transaction()
    else:
        transaction.end = get_time()
        if recorder.is_committing:
            transaction.outcome = "committed"
    if recorder.ends_session:
        connection.close()
    elif recorder.changed_setting:
        with contextlib.suppress(psycopg.OperationalError):
            connection.execute(f"RESET {recorder.changed_setting}")
    return transaction
