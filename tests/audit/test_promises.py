"""Plants one violation at a time in a correct record, and expects exactly the checks that it breaks."""

import contextlib
import json
from collections.abc import Callable
from pathlib import Path

import pytest
from clients import Profile
from promises import check_record
from record import (
    DISCONNECTED,
    REFUSED,
    Connect,
    Copy,
    Event,
    Failure,
    Fault,
    FinalState,
    Handoff,
    Outcome,
    Session,
    StateRead,
    Stop,
    Transaction,
    load_events,
    save_events,
)
from replay import create_model
from schema import SELECT_LAST_COMMIT, read_final_state

NAME = "shop"
READ_BALANCE = "SELECT balance FROM accounts WHERE id = 1"
INSERT_ORPHAN = "INSERT INTO tokens VALUES (9, 'c', 'orphan', 0, -1, 0)"
DEPOSIT = "UPDATE accounts SET balance = balance + 5 WHERE id = 1"


def create_transaction(
    id: str, kind: str, start: float, statements: list[tuple[str, str | None]], outcome: Outcome
) -> Transaction:
    return Transaction(
        start=start,
        end=start + 1,
        database=NAME,
        id=id,
        kind=kind,
        outcome=outcome,
        statements=statements,
    )


def create_write(id: str, start: float, sql: str, outcome: Outcome = "committed") -> Transaction:
    ledger = f"INSERT INTO ledger VALUES ('{id}')"
    return create_transaction(id, "write", start, [(sql, "1"), (ledger, "1")], outcome)


def create_increment(start: float, value: int) -> Transaction:
    statements: list[tuple[str, str | None]] = [
        ("SELECT id, n FROM counters WHERE id = 0", json.dumps([[0, value]])),
        (f"UPDATE counters SET n = {value + 1} WHERE id = 0", "1"),
    ]
    return create_transaction(f"increment-{start}", "increment", start, statements, "committed")


def create_booking(id: str, start: float) -> Transaction:
    """Holds the lock of seat 0 for most of a second, and rolls back."""
    booking = create_transaction(id, "booking", start, [], "failed")
    booking.seat_id, booking.lock_start, booking.open_end = 0, start + 0.1, start + 0.9
    return booking


def create_token(id: str, start: float, name: str, token_id: int | None) -> Transaction:
    """Without `token_id`, it fails with a unique violation."""
    insert = f"INSERT INTO tokens VALUES ({token_id}, '{name}', '{id}', 0, 0, 0)"
    token = create_transaction(id, "token", start, [(insert, "1")], "committed")
    update_event(token, token_name=name, token_id=token_id, expected_errors=["23505"])
    if token_id is None:
        update_event(token, outcome="failed", error="23505")
    return token


def create_entry(id: str, row_count: int, outcome: Outcome = "committed") -> Transaction:
    """Is meant to store two rows, and stores `row_count` if it is applied."""
    statements: list[tuple[str, str | None]] = [(f"INSERT INTO entries VALUES ('{id}')", "1")]
    entry = create_transaction(id, "entry", 140, statements * row_count, outcome)
    entry.entry_count = 2
    return entry


class Record:
    """A correct record with a fault from second 100 to 120. `applied` is what the server ran."""

    def __init__(self) -> None:
        self.deposit = create_write("deposit", 10, DEPOSIT)
        self.order = create_write("order", 20, "INSERT INTO orders VALUES (1, 1, '')")
        self.read = create_transaction("read", "read", 30, [], "committed")
        self.set_read_results("order", 105)
        self.rejected = create_write("rejected", 101, DEPOSIT, "failed")
        self.rejected.error = "40001"
        self.uncertain = create_write("uncertain", 103, DEPOSIT, "unknown")
        update_event(self.uncertain, error="08007", gateway="paused")
        self.last = create_write("last", 130, DEPOSIT)
        increments = [create_increment(40, 0), create_increment(42, 1)]
        self.token = create_token("token", 5, "a", 7)
        self.duplicate = create_token("duplicate", 4.5, "a", None)
        self.copy = Copy(start=15, position_end=16, end=25, database=NAME, source="lsn")
        self.applied = [
            self.token,
            self.deposit,
            self.order,
            *increments,
            self.uncertain,
            self.last,
        ]
        self.fault = Fault(start=100, end=120, description="lose nodes", gateways=["paused"])
        self.connect = Connect(start=101, end=115, database=NAME, error=REFUSED)
        self.state_read = StateRead(
            start=55, end=56, database=NAME, kind="pragma", expected=["1"], observed="1"
        )
        self.stop = Stop(start=59, end=61, database=NAME)
        self.handoff = Handoff(
            start=55, end=61, database=NAME, state="completed", session_state="pin"
        )
        self.holder, self.waiter = create_booking("holder", 80), create_booking("waiter", 80.85)
        self.refusal = create_booking("refusal", 81.5)
        update_event(self.refusal, lock_start=0, is_lock_refused=True)
        self.export_changes: dict[str, object] = {}
        self.final_changes: dict[str, object] = {}
        self.events: list[Event] = [
            *self.applied,
            *[self.holder, self.waiter, self.refusal, self.duplicate, self.copy],
            *[self.read, self.rejected, self.fault, self.connect, self.state_read],
            *[self.stop, self.handoff, Session(start=50, end=60, database=NAME, is_pinning=True)],
        ]

    def set_read_results(self, last_commit: str, balance: int) -> None:
        self.read.statements = [
            (SELECT_LAST_COMMIT, json.dumps([[last_commit]])),
            (READ_BALANCE, json.dumps([[balance]])),
        ]

    def add_commit(self, transaction: Transaction) -> None:
        self.events.append(transaction)
        self.applied.append(transaction)

    def fill_copy(self, **changes: object) -> None:
        """Gives it the state after the deposit, and then applies `changes`."""
        state = create_final_state(self.applied[:2], "copy", {})
        update_event(self.copy, last_commit="deposit", table_digests=state.table_digests)
        update_event(self.copy, **changes)

    def share_seat(self, *holders: Transaction) -> None:
        self.holder.open_end = 80.99
        for holder in holders:
            holder.is_lock_shared = True

    def add_tolerated_fault(self, request: Event, **effects: object) -> None:
        fault = Fault(start=200, end=220, description="tolerated", is_tolerated=True)
        update_event(fault, **effects)
        update_event(request, start=201, end=213, database=NAME)
        self.events += [fault, request]

    def delay_uncertain_commit(self, longest_wait: float) -> None:
        """Makes it land after its 08007, which is permitted only after the gateway's timeout."""
        self.uncertain.longest_wait = longest_wait
        self.applied.append(self.applied.pop(-2))

    def list_failed_checks(self, directory: Path) -> set[str]:
        finals = [
            create_final_state(self.applied, "writer", self.final_changes),
            create_final_state(self.applied, "export", self.final_changes | self.export_changes),
        ]
        save_events([*self.events, *finals], directory / "record.jsonl")
        return {check for check, _ in check_record(load_events(directory / "record.jsonl"))}


def create_final_state(
    applied: list[Transaction], source: str, changes: dict[str, object]
) -> FinalState:
    with contextlib.closing(create_model()) as server:
        server.execute("PRAGMA foreign_keys = OFF")
        for transaction in applied:
            for sql, _ in transaction.statements:
                server.execute(sql.replace("INTO orders", "OR IGNORE INTO orders"))
        server.execute("DELETE FROM tokens WHERE payer_id < 0")
        final = read_final_state(NAME, source, lambda sql: server.execute(sql).fetchall())
    vars(final).update(changes)
    return final


def create_rollback(**changes: object) -> Transaction:
    rollback = create_transaction("rollback", "write", 0, [], "failed")
    update_event(rollback, **changes)
    return rollback


def update_event(event: Event, **changes: object) -> None:
    vars(event).update(changes)


Change = Callable[[Record], object]

PERMITTED_CHANGES: list[Change] = [
    lambda r: None,
    lambda r: r.applied.remove(r.uncertain),
    lambda r: update_event(r.uncertain, gateway="other", longest_wait=10),
    lambda r: update_event(r.uncertain, gateway="other", outcome="committed"),
    lambda r: update_event(r.rejected, start=70, end=71, may_conflict=True),
    lambda r: update_event(r.handoff, end=58, session_state="migrate"),
    lambda r: r.delay_uncertain_commit(longest_wait=10),
    lambda r: update_event(r.holder, open_end=80.99, seat_id=1),
    lambda r: update_event(r.holder, error="57014", expected_errors=["57014"]),
    lambda r: update_event(r.refusal, start=110, end=111),
    lambda r: update_event(r.holder, error="40P01", may_conflict=True, may_deadlock=True),
    lambda r: update_event(r.waiter, end=81.4, is_abandoned=True),
    lambda r: r.share_seat(r.holder, r.waiter),
    lambda r: r.fill_copy(),
    lambda r: r.add_commit(create_entry("entry", 2)),
    lambda r: r.add_commit(create_entry("entry", 2, "unknown")),
    lambda r: r.add_commit(create_entry("entry", 0, "unknown")),
    lambda r: r.add_commit(create_entry("entry", 0, "failed")),
    lambda r: r.add_commit(create_token("later", 140, "b", 8)),
    lambda r: r.add_tolerated_fault(create_rollback(longest_wait=11), may_delay=True),
    lambda r: r.add_tolerated_fault(Connect(start=0, error=REFUSED), may_refuse_connects=True),
]

PLANTED_VIOLATIONS: list[tuple[str, Change]] = [
    ("lost_commit", lambda r: r.applied.remove(r.last)),
    ("duplicate_commit wrong_final_state", lambda r: r.applied.insert(-1, r.uncertain)),
    ("failed_but_committed", lambda r: r.applied.insert(-2, r.rejected)),
    ("unknown_commit wrong_final_state", lambda r: r.events.remove(r.last)),
    ("real_time_order", lambda r: r.delay_uncertain_commit(longest_wait=9)),
    ("lost_commit", lambda r: r.add_commit(create_entry("entry", 0))),
    ("partial_commit", lambda r: r.add_commit(create_entry("entry", 1, "unknown"))),
    ("duplicate_commit", lambda r: r.add_commit(create_entry("entry", 3))),
    ("failed_but_committed", lambda r: r.add_commit(create_entry("entry", 2, "failed"))),
    ("unknown_commit", lambda r: r.applied.append(create_entry("entry undone", 1))),
    ("stale_read", lambda r: r.set_read_results("deposit", 105)),
    ("real_time_order", lambda r: r.set_read_results("last", 115)),
    ("dirty_read", lambda r: r.set_read_results("rejected", 110)),
    ("wrong_result", lambda r: r.set_read_results("order", 100)),
    ("wrong_result", lambda r: r.add_commit(create_write("same", 140, r.order.statements[0][0]))),
    ("lost_update", lambda r: r.add_commit(create_increment(42.5, 1))),
    ("lost_update", lambda r: r.final_changes.update(counters=[1, 0, 0, 0])),
    ("failed_but_committed", lambda r: r.final_changes.update(counters=[3, 0, 0, 0])),
    ("wrong_final_state", lambda r: r.final_changes.update(table_digests={})),
    ("integrity", lambda r: r.final_changes.update(integrity="row 3 missing from index")),
    ("final_states_differ", lambda r: r.export_changes.update(commit_order=["schema"])),
    ("no_final_state", lambda r: update_event(r.stop, database="other")),
    ("error_without_fault", lambda r: update_event(r.rejected, start=70, end=71)),
    ("error_without_fault", lambda r: update_event(r.fault, is_tolerated=True)),
    ("undocumented_error", lambda r: update_event(r.rejected, error="XX000")),
    ("undocumented_error", lambda r: update_event(r.rejected, error="57P02")),
    ("undocumented_error", lambda r: update_event(r.rejected, error="08007")),
    ("undocumented_error", lambda r: update_event(r.uncertain, gateway="other")),
    ("undocumented_error", lambda r: update_event(r.connect, error=DISCONNECTED)),
    ("lock_held_twice", lambda r: update_event(r.holder, open_end=80.99)),
    ("lock_without_holder", lambda r: update_event(r.refusal, start=81.9)),
    ("lock_without_holder", lambda r: update_event(r.refusal, start=78, end=79)),
    ("lock_without_holder", lambda r: update_event(r.refusal, seat_id=1)),
    ("error_without_fault", lambda r: update_event(r.holder, error="57014", may_conflict=True)),
    ("lock_held_twice", lambda r: r.share_seat(r.holder)),
    ("lock_held_twice", lambda r: r.share_seat(r.waiter)),
    ("lock_without_holder", lambda r: update_event(r.waiter, start=70, end=71, is_abandoned=True)),
    ("error_without_fault", lambda r: update_event(r.holder, error="40P01", may_conflict=True)),
    ("error_without_fault", lambda r: update_event(r.holder, error="40001", may_deadlock=True)),
    (
        "error_without_fault",
        lambda r: update_event(
            r.holder, error="40001", may_deadlock=True, may_deadlock_on_read=True
        ),
    ),
    ("error_without_fault", lambda r: update_event(r.duplicate, error="23503")),
    ("conflict_without_commit", lambda r: update_event(r.duplicate, token_name="b")),
    ("conflict_without_commit", lambda r: update_event(r.duplicate, end=4.9)),
    ("wrong_generated_id", lambda r: update_event(r.token, token_id=8)),
    ("descending_id", lambda r: r.add_commit(create_token("later", 140, "b", 6))),
    (
        "wrong_result wrong_final_state",
        lambda r: r.add_commit(
            create_transaction("orphan", "write", 140, [(INSERT_ORPHAN, "1")], "committed")
        ),
    ),
    ("copy_too_old", lambda r: r.fill_copy(start=22, position_end=23)),
    ("copy_too_new", lambda r: r.fill_copy(start=8, position_end=9)),
    ("dirty_copy", lambda r: r.fill_copy(last_commit="rejected")),
    ("wrong_copy", lambda r: r.fill_copy(table_digests={})),
    ("error_without_fault", lambda r: update_event(r.copy, error=REFUSED)),
    (
        "error_without_fault",
        lambda r: r.add_tolerated_fault(Connect(start=0, error=REFUSED), may_delay=True),
    ),
    (
        "error_without_fault",
        lambda r: r.add_tolerated_fault(create_rollback(error="57P03"), may_refuse_connects=True),
    ),
    ("slow_request", lambda r: r.add_tolerated_fault(create_rollback(longest_wait=11))),
    ("slow_request", lambda r: update_event(r.deposit, longest_wait=10.1)),
    ("slow_connect", lambda r: update_event(r.connect, end=116.1)),
    ("session_state_lost", lambda r: update_event(r.state_read, observed="0")),
    ("handoff_under_pin", lambda r: update_event(r.handoff, end=58)),
    ("stop_under_lease", lambda r: update_event(r.stop, end=59.5)),
    ("failure", lambda r: r.events.append(Failure(start=1, description="a node exited"))),
]


@pytest.mark.parametrize(
    ("expected", "change"), [("", change) for change in PERMITTED_CHANGES] + PLANTED_VIOLATIONS
)
def test_checks_report_exactly_what_is_planted(
    expected: str, change: Change, tmp_path: Path
) -> None:
    record = Record()
    change(record)
    assert record.list_failed_checks(tmp_path) == set(expected.split())


def test_conflicts_are_permitted_only_where_documented() -> None:
    write, increment = create_write("write", 0, DEPOSIT), create_increment(0, 0)
    assert Profile("optimistic", "pin", 2).permits_conflict(write)
    assert Profile("lock", "pin", 2).permits_conflict(increment)
    assert not Profile("lock", "pin", 2).permits_conflict(write)
    assert not Profile("optimistic", "pin", 1).permits_conflict(increment)
