"""The transactions that clients run."""

import contextlib
import json
import random
import uuid
from collections.abc import Callable

import psycopg
from record import Transaction, get_time
from recorder import Connection, Recorder, format_literal_sql, record_error
from schema import (
    ACCOUNT_COUNT,
    COUNTER_COUNT,
    DOCUMENT_COUNT,
    INSERT_LEDGER,
    SEAT_COUNT,
    SELECT_LAST_COMMIT,
)


def choose_account() -> int:
    return int(ACCOUNT_COUNT * random.random() ** 3)


def choose_document() -> int:
    return int(DOCUMENT_COUNT * random.random() ** 2)


def format_slow_count(count: int) -> str:
    series = f"r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < {count})"
    return f"(WITH RECURSIVE {series} SELECT count(*) FROM r)"


ADD_BALANCE = "UPDATE accounts SET balance = balance + %s WHERE id = %s"
SELECT_BALANCES = "SELECT id, balance FROM accounts ORDER BY id"


def run_load(recorder: Recorder) -> None:
    ids = "WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT %s)"
    insert = f"INSERT INTO documents {ids} SELECT id, 0, '', zeroblob(3000) FROM ids"
    with recorder.open_transaction(rollback_probability=0):
        recorder.execute(insert, DOCUMENT_COUNT)


def run_edit(recorder: Recorder) -> None:
    """An autocommit write whose trigger inserts into the ledger and then changes another page."""
    recorder.is_committing = True
    update = "UPDATE documents SET editor = %s WHERE id = %s RETURNING version"
    recorder.execute(update, recorder.transaction.id, choose_document())


def run_rewrite(recorder: Recorder) -> None:
    """Commits a record of several megabytes."""
    recorder.transaction.may_conflict = True
    body = "CAST(replace(hex(zeroblob(250)), '00', %s) AS BLOB)"
    update = f"UPDATE documents SET body = {body} WHERE id BETWEEN %s AND %s"
    first_id = choose_document()
    with recorder.open_transaction():
        recorder.execute(update, recorder.transaction.id, first_id, first_id + 2000)


def run_autocommit(recorder: Recorder) -> None:
    recorder.is_committing = True
    recorder.execute(INSERT_LEDGER, recorder.transaction.id)


def run_batch(recorder: Recorder) -> None:
    statements = [
        format_literal_sql(ADD_BALANCE, 3, choose_account()),
        format_literal_sql(ADD_BALANCE, -3, choose_account()),
        format_literal_sql(INSERT_LEDGER, recorder.transaction.id),
    ]
    recorder.transaction.statements += [(sql, None) for sql in statements]
    if random.random() < 0.5:
        # A freeze during the query finds the request half run.
        statements = ["BEGIN", *statements, "COMMIT", f"SELECT {format_slow_count(10_000)}"]
    recorder.is_committing = True
    with recorder.time_request():
        recorder.connection.execute("; ".join(statements))


def run_transfer(recorder: Recorder) -> None:
    amount = random.randint(1, 20)
    with recorder.open_transaction():
        recorder.execute(ADD_BALANCE, -amount, choose_account())
        if random.random() < 0.2:
            recorder.execute("SAVEPOINT attempt")
            recorder.execute(ADD_BALANCE, 1000, choose_account())
            recorder.execute("ROLLBACK TO attempt")
        recorder.execute(ADD_BALANCE, amount, choose_account())
        if random.random() < 0.3:
            update = "UPDATE documents SET version = version + 1 WHERE id = %s"
            recorder.execute(update, choose_document())


def run_guarded_transfer(recorder: Recorder) -> None:
    recorder.transaction.may_conflict = True
    amount = random.randint(1, 80)
    with recorder.open_transaction():
        if recorder.execute(f"{ADD_BALANCE} AND balance >= %s", -amount, choose_account(), amount):
            recorder.execute(f"{ADD_BALANCE} RETURNING balance", amount, choose_account())


def run_read_modify_write(recorder: Recorder) -> None:
    begin = random.choice(["BEGIN", "BEGIN", "BEGIN", "BEGIN IMMEDIATE"])
    recorder.transaction.may_conflict = begin == "BEGIN"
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


def run_import(recorder: Recorder) -> None:
    """An autocommit COPY that is long enough for a freeze to interrupt it."""
    recorder.is_committing = True
    recorder.copy_rows("imports", [(n, recorder.transaction.id) for n in reversed(range(4000))])


def run_savepoints(recorder: Recorder) -> None:
    with recorder.open_transaction():
        recorder.execute("SAVEPOINT outer_scope")
        recorder.execute(ADD_BALANCE, 2, choose_account())
        recorder.execute("SAVEPOINT inner_scope")
        recorder.execute(ADD_BALANCE, 500, choose_account())
        recorder.execute_failing("INSERT INTO seats VALUES (0, 0)", psycopg.errors.UniqueViolation)
        recorder.pause_randomly()
        recorder.execute("ROLLBACK TO inner_scope")
        recorder.execute(ADD_BALANCE, -2, choose_account())
        recorder.execute(random.choice(["RELEASE outer_scope", "ROLLBACK TO outer_scope"]))


def run_cursor(recorder: Recorder) -> None:
    recorder.transaction.may_conflict = True
    with recorder.open_transaction(), recorder.open_cursor(SELECT_BALANCES):
        recorder.execute(ADD_BALANCE, random.choice([-1, 1]), random.randrange(ACCOUNT_COUNT))


def run_write_after_long_read(recorder: Recorder) -> None:
    """Its read can outlast a handoff, after which the transaction follows alone."""
    recorder.transaction.may_conflict = True
    account_id = random.randrange(ACCOUNT_COUNT)
    select = f"SELECT balance, {format_slow_count(150_000)} FROM accounts WHERE id = %s"
    with recorder.open_transaction():
        [(balance, _)] = recorder.execute(select, account_id)
        recorder.execute("UPDATE accounts SET balance = %s WHERE id = %s", balance + 1, account_id)


def lock_seat(recorder: Recorder, seat_id: int) -> int | None:
    """Returns the seat's number of bookings, or None if another transaction has locked it."""
    transaction = recorder.transaction
    select = f"SELECT booking_count FROM seats WHERE id = {seat_id}"
    clause = random.choice(["FOR UPDATE", "FOR UPDATE NOWAIT", "FOR UPDATE SKIP LOCKED"])
    rows = []
    recorder.execute("SAVEPOINT attempt")
    transaction.seat_id = seat_id
    try:
        rows = recorder.send(f"{select} {clause}").fetchall()
    except psycopg.errors.LockNotAvailable:
        recorder.execute("ROLLBACK TO attempt")
    if not rows:
        transaction.is_lock_refused = True
        return None
    transaction.lock_start = get_time()
    transaction.statements.append((select, json.dumps(rows)))
    recorder.pause_randomly()
    return int(rows[0][0])


def run_booking(recorder: Recorder) -> None:
    seat_id = random.randrange(SEAT_COUNT)
    with recorder.open_transaction(rollback_probability=0.2):
        if (count := lock_seat(recorder, seat_id)) is not None:
            update = "UPDATE seats SET booking_count = %s WHERE id = %s"
            recorder.execute(update, count + 1, seat_id)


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
    """Skips the ledger, whose last page would make every concurrent transaction run again."""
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
    with recorder.open_transaction(has_ledger=False):
        recorder.execute(SELECT_LAST_COMMIT)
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


def run_with_timeout(recorder: Recorder) -> None:
    """The timeout is about as long as a freeze. A transaction that gets it must not commit."""
    recorder.transaction.has_timeout = True
    recorder.send(f"SET statement_timeout = {random.randint(1, 20)}")
    random.choice([run_edit, run_transfer, run_guarded_transfer, run_order])(recorder)


WEIGHTS: dict[Callable[[Recorder], None], float] = {
    run_autocommit: 8,
    run_edit: 15,
    run_rewrite: 0.2,
    run_batch: 5,
    run_transfer: 15,
    run_guarded_transfer: 10,
    run_read_modify_write: 8,
    run_order: 12,
    run_import: 1,
    run_savepoints: 5,
    run_cursor: 3,
    run_write_after_long_read: 1,
    run_booking: 20,
    run_purge: 3,
    run_claim: 5,
    run_schema_change: 0.2,
    run_increment: 7,
    run_read: 20,
    run_with_timeout: 10,
}


DEFINITE_ERRORS = ["40001", "57014", "57P02", "57P03"]


def run_random_transaction(connection: Connection, database: str) -> Transaction:
    [script] = random.choices(list(WEIGHTS), list(WEIGHTS.values()))
    return run_transaction(connection, database, script)


def run_transaction(
    connection: Connection, database: str, script: Callable[[Recorder], None]
) -> Transaction:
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
        if recorder.is_committing and transaction.error not in DEFINITE_ERRORS:
            transaction.outcome = "unknown"
        recorder.end_failed_transaction()
    else:
        transaction.end = get_time()
        if recorder.is_committing:
            transaction.outcome = "committed"
    if transaction.has_timeout:
        with contextlib.suppress(psycopg.OperationalError):
            connection.execute("RESET statement_timeout")
    return transaction
