"""The transactions that use locking clauses or advisory locks."""

import random

import psycopg
from record import get_time
from recorder import Recorder
from schema import ADD_BALANCE, SEAT_COUNT

SEAT_CLAUSES = ["FOR UPDATE", "FOR UPDATE", "FOR SHARE"]
WAIT_POLICIES = ["", "NOWAIT", "SKIP LOCKED"]


def lock_seat(recorder: Recorder, seat_id: int, clause: str) -> int | None:
    """Returns the seat's number of bookings, or None if another transaction has locked it."""
    transaction = recorder.transaction
    select = f"SELECT booking_count FROM seats WHERE id = {seat_id}"
    rows = []
    recorder.execute("SAVEPOINT attempt")
    transaction.seat_id, transaction.is_lock_shared = seat_id, clause == "FOR SHARE"
    try:
        rows = recorder.send(f"{select} {clause} {random.choice(WAIT_POLICIES)}").fetchall()
    except psycopg.errors.LockNotAvailable:
        recorder.execute("ROLLBACK TO attempt")
    if not rows:
        transaction.is_lock_refused = True
        return None
    transaction.lock_start = get_time()
    recorder.record_rows(select, rows)
    return int(rows[0][0])


def run_booking(recorder: Recorder) -> None:
    seat_id, clause = random.randrange(SEAT_COUNT), random.choice(SEAT_CLAUSES)
    with recorder.open_transaction(rollback_probability=0.2):
        count = lock_seat(recorder, seat_id, clause)
        if count is not None and clause == "FOR UPDATE":
            update = "UPDATE seats SET booking_count = %s WHERE id = %s"
            recorder.execute(update, count + 1, seat_id)


def run_abandoned_booking(recorder: Recorder) -> None:
    """Disconnects while it holds a lock and has written."""
    recorder.begin_transaction()
    recorder.run_first_write()
    lock_seat(recorder, random.randrange(SEAT_COUNT), "FOR UPDATE")
    recorder.transaction.is_abandoned = True
    recorder.connection.close()


def run_advisory_lock(recorder: Recorder) -> None:
    """Its key is checked as one more seat."""
    transaction = recorder.transaction
    prefix, suffix = random.choice(["pg", "pg_try"]), random.choice(["", "", "_shared"])
    with recorder.open_transaction(has_ledger=False):
        transaction.seat_id, transaction.is_lock_shared = SEAT_COUNT, bool(suffix)
        [(result,)] = recorder.send(f"SELECT {prefix}_advisory_xact_lock{suffix}(1)")
        transaction.is_lock_refused = result is False
        if not transaction.is_lock_refused:
            transaction.lock_start = get_time()
        recorder.pause_randomly()
        recorder.insert_ledger_row()


def run_shift(recorder: Recorder) -> None:
    """Locks a key range, which may be empty, and keeps it at three rows or fewer."""
    day = random.randrange(3)
    select = f"SELECT owner FROM shifts WHERE day = {day} ORDER BY owner"
    with recorder.open_transaction():
        rows = recorder.send(f"{select} FOR UPDATE").fetchall()
        recorder.record_rows(select, rows)
        if len(rows) < 3:
            recorder.execute("INSERT INTO shifts VALUES (%s, %s)", day, recorder.transaction.id)
        else:
            recorder.execute("DELETE FROM shifts WHERE day = %s", day)


def run_unordered_locks(recorder: Recorder) -> None:
    """Locks two rows in a random order, which can deadlock."""
    recorder.transaction.may_conflict = recorder.transaction.may_deadlock = True
    with recorder.open_transaction():
        for account_id, amount in zip(random.sample(range(20, 23), 2), [-1, 1], strict=True):
            select = f"SELECT balance FROM accounts WHERE id = {account_id}"
            recorder.record_rows(select, recorder.send(f"{select} FOR UPDATE").fetchall())
            recorder.execute(ADD_BALANCE, amount, account_id)
