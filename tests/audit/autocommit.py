"""Writes of one request."""

import contextlib
import random

import psycopg
from record import get_time
from recorder import Recorder, format_literal_sql
from schema import (
    ADD_BALANCE,
    INSERT_LEDGER,
    SEAT_COUNT,
    choose_account,
    choose_document,
    format_slow_count,
)

INTO_TOKENS = "INTO tokens (name, owner, account_id, payer_id, amount)"
# The values of a token that breaks a constraint, with the SQLSTATE that reports it.
INVALID_TOKENS = [
    ("'schema', '', 0, 0, 0", "23505"),
    ("NULL, '', -1, 0, 0", "23503"),
    ("NULL, '', 0, -1, 0", "23503"),
    ("NULL, '', 0, 0, NULL", "23502"),
    ("NULL, '', 0, 0, -1", "23514"),
    ("NULL, 'rollback', 0, 0, 0", "P0001"),
    ("NULL, 'fail', 0, 0, 0", "P0001"),
]


def run_autocommit(recorder: Recorder) -> None:
    recorder.is_committing = True
    recorder.execute(INSERT_LEDGER, recorder.transaction.id)


def run_edit(recorder: Recorder) -> None:
    """Its trigger changes another page and then inserts into the ledger."""
    recorder.is_committing = True
    update = "UPDATE documents SET editor = %s WHERE id = %s RETURNING version"
    recorder.execute(update, recorder.transaction.id, choose_document())


def run_seat_update(recorder: Recorder) -> None:
    """Writes a hot row. If it ignores the row's lock, the holder gets a conflict."""
    recorder.is_committing = True
    seat_id = recorder.transaction.seat_id = random.randrange(SEAT_COUNT)
    update = "UPDATE seats SET booking_count = booking_count + 1, editor = %s WHERE id = %s"
    suffix = random.choice(["", " RETURNING booking_count"])
    recorder.execute(update + suffix, recorder.transaction.id, seat_id)


def run_token(recorder: Recorder) -> None:
    """Competes for a unique name with the inserts of the same 10 ms, and reads the generated id."""
    transaction = recorder.transaction
    transaction.token_name = str(int(get_time() * 100))
    transaction.expected_errors.append("23505")
    insert = f"INSERT {INTO_TOKENS} VALUES (%s, %s, 0, 0, 0)"
    parameters = (transaction.token_name, transaction.id)
    transaction.statements.append((format_literal_sql(insert, *parameters), "1"))
    recorder.is_committing = True
    if random.random() < 0.5:
        [(transaction.token_id,)] = recorder.send(f"{insert} RETURNING id", *parameters)
        return
    recorder.send(insert, *parameters)
    # The insert has committed, whatever happens to this query.
    with contextlib.suppress(psycopg.OperationalError):
        [(transaction.token_id,)] = recorder.send("SELECT last_insert_rowid()")


def run_invalid_token(recorder: Recorder) -> None:
    """Fails after it has inserted a valid row. As in SQLite, only FAIL keeps that row."""
    transaction = recorder.transaction
    values, expected_error = random.choice(INVALID_TOKENS)
    clause = random.choice(["", "", "OR ROLLBACK", "OR FAIL"])
    # A conflict clause applies to neither foreign keys nor RAISE.
    keeps_row = "'fail'" in values or (
        clause == "OR FAIL" and expected_error not in ["23503", "P0001"]
    )
    insert = f"INSERT {clause} {INTO_TOKENS} VALUES (%s, %s, 0, 0, 0), ({values})"
    transaction.expected_errors.append(expected_error)
    recorder.is_committing = True
    try:
        recorder.execute(insert, transaction.id, transaction.id)
    except psycopg.Error as error:
        if not keeps_row or error.sqlstate != expected_error:
            raise


def run_batch(recorder: Recorder) -> None:
    """Sends several statements at once, which commit or fail together."""
    recorder.transaction.may_deadlock = True
    statements = [
        format_literal_sql(ADD_BALANCE, 3, choose_account()),
        format_literal_sql(ADD_BALANCE, -3, choose_account()),
        format_literal_sql(INSERT_LEDGER, recorder.transaction.id),
    ]
    if random.random() < 0.2:
        values, error = random.choice(INVALID_TOKENS)
        recorder.transaction.expected_errors.append(error)
        statements.append(f"INSERT {INTO_TOKENS} VALUES ({values})")
    recorder.transaction.statements += [(sql, "1") for sql in statements]
    if random.random() < 0.5:
        # A freeze during the query finds the request half run.
        statements = ["BEGIN", *statements, "COMMIT", f"SELECT {format_slow_count(10_000)}"]
    recorder.is_committing = True
    with recorder.time_request():
        recorder.connection.execute("; ".join(statements))


def run_pipeline(recorder: Recorder) -> None:
    """An implicit transaction of the extended protocol, with one Sync at its end."""
    statements: list[tuple[str, tuple[int | str, ...]]] = [
        (ADD_BALANCE, (random.choice([-4, 4]), choose_account())),
        (INSERT_LEDGER, (recorder.transaction.id,)),
    ]
    recorder.is_committing = True
    with recorder.time_request(), recorder.connection.pipeline():
        for template, parameters in statements:
            recorder.transaction.statements.append((format_literal_sql(template, *parameters), "1"))
            recorder.connection.execute(template, parameters, prepare=False)


def run_import(recorder: Recorder) -> None:
    """A COPY that is long enough for a freeze to interrupt it."""
    recorder.is_committing = True
    recorder.copy_rows("imports", [(n, recorder.transaction.id) for n in reversed(range(4000))])
