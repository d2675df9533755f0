"""Checks one database's transactions by running them again on plain SQLite, in their commit order.

If every result and the final tables match, that order is a serial execution. If it also agrees with
the clients' clock, the history is strictly serializable.
"""

import contextlib
import json
import math
import sqlite3
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from record import Copy, FinalState, Transaction
from schema import SCHEMA, compute_table_digests

# The gateway reports 08007 once the outcome is final, or else after this many seconds.
OUTCOME_TIMEOUT = 10


class Violation(NamedTuple):
    check: str
    details: str


def check_database(
    transactions: list[Transaction], copies: list[Copy], final: FinalState
) -> Iterator[Violation]:
    if final.integrity != "ok":
        yield Violation("integrity", f"{final.database}: {final.integrity}")
    writes = {
        t.id: t for t in transactions if t.kind not in ["read", "increment"] and not t.entry_count
    }
    yield from check_outcomes(writes, final)
    yield from check_counters([t for t in transactions if t.kind == "increment"], final)

    positions = {id: position for position, id in enumerate(final.commit_order)}
    serial_order = [(float(positions[id]), t) for id, t in writes.items() if id in positions]
    for read in transactions:
        # Even a read that failed later must have seen a committed state.
        if read.kind == "read" and read.statements and (result := read.statements[0][1]):
            last_commit = json.loads(result)[0][0]
            if last_commit in positions:
                serial_order.append((positions[last_commit] + 0.5, read))
            else:
                yield Violation("dirty_read", f"{last_commit} did not commit, but was read: {read}")
    serial_order.sort(key=lambda entry: (entry[0], entry[1].start))
    ordered = [transaction for _, transaction in serial_order]
    yield from check_real_time_order(ordered)
    commits = [t for t in ordered if t.kind != "read"]
    for copy in copies:
        yield from check_copy_position(copy, commits, positions)
    yield from replay_transactions(ordered, copies, final)


def check_copy_position(
    copy: Copy, commits: list[Transaction], positions: dict[str, int]
) -> Iterator[Violation]:
    if copy.last_commit not in positions:
        yield Violation("dirty_copy", f"its last commit is not in the original: {copy}")
        return
    for commit in commits:
        is_included = positions[commit.id] <= positions[copy.last_commit]
        if is_included and copy.position_end < commit.start:
            yield Violation("copy_too_new", f"{copy} has {commit}")
        elif not is_included and commit.outcome == "committed" and commit.end < copy.start:
            yield Violation("copy_too_old", f"{copy} lacks {commit}")


def check_outcomes(writes: dict[str, Transaction], final: FinalState) -> Iterator[Violation]:
    commit_counts = Counter(final.commit_order[1:])
    for id in commit_counts.keys() - writes.keys():
        yield Violation("unknown_commit", f"no client of {final.database} sent {id}")
    for id, transaction in writes.items():
        if commit_counts[id] > 1:
            yield Violation("duplicate_commit", str(transaction))
        elif transaction.outcome == "committed" and commit_counts[id] == 0:
            yield Violation("lost_commit", str(transaction))
        elif transaction.outcome == "failed" and commit_counts[id] == 1:
            yield Violation("failed_but_committed", str(transaction))


def get_commit_deadline(transaction: Transaction) -> float:
    """Returns the time after which `transaction` can no longer take effect."""
    is_final = transaction.error == "08007" and transaction.longest_wait < OUTCOME_TIMEOUT
    return transaction.end if transaction.outcome != "unknown" or is_final else math.inf


def check_real_time_order(ordered: list[Transaction]) -> Iterator[Violation]:
    latest: Transaction | None = None
    for transaction in ordered:
        if latest is not None and get_commit_deadline(transaction) < latest.start:
            check = "stale_read" if latest.kind == "read" else "real_time_order"
            yield Violation(check, f"{latest} is ordered before the earlier {transaction}")
        if latest is None or transaction.start > latest.start:
            latest = transaction


def create_model() -> sqlite3.Connection:
    model = sqlite3.connect(":memory:", isolation_level=None)
    model.executescript(f"PRAGMA foreign_keys = ON; {SCHEMA}")
    return model


def execute_on_model(model: sqlite3.Connection, sql: str) -> str:
    try:
        cursor = model.execute(sql)
        return json.dumps(cursor.fetchall() if cursor.description else cursor.rowcount)
    except sqlite3.Error as error:
        return str(error)


def replay_transactions(
    ordered: list[Transaction], copies: list[Copy], final: FinalState
) -> Iterator[Violation]:
    with contextlib.closing(create_model()) as model:

        def compute_digests() -> dict[str, str]:
            return compute_table_digests(lambda sql: model.execute(sql).fetchall())

        for transaction in ordered:
            model.execute("BEGIN")
            for sql, observed in transaction.statements:
                expected = execute_on_model(model, sql)
                if observed is not None and observed != expected:
                    details = f"{sql[:200]} returned {observed}, expected {expected}: {transaction}"
                    yield Violation("wrong_result", details)
            try:
                model.execute("COMMIT")
            except sqlite3.Error as error:
                model.rollback()
                yield Violation("wrong_result", f"it cannot commit: {error}: {transaction}")
            for copy in copies:
                if copy.last_commit == transaction.id and copy.table_digests != compute_digests():
                    yield Violation("wrong_copy", f"{copy}, expected {compute_digests()}")
        digests = compute_digests()
    if digests != final.table_digests:
        yield Violation("wrong_final_state", f"{final.table_digests}, expected {digests}")


def check_counters(increments: list[Transaction], final: FinalState) -> Iterator[Violation]:
    """Each committed increment must have read a value of its own, below the final one."""
    by_counter: dict[int, list[tuple[int, Transaction]]] = defaultdict(list)
    for increment in increments:
        if increment.outcome != "failed":
            [(counter_id, value)] = json.loads(increment.statements[0][1] or "")
            by_counter[counter_id].append((value, increment))
    for counter_id, final_value in enumerate(final.counters):
        entries = sorted(by_counter[counter_id], key=lambda entry: entry[0])
        committed = [(value, t) for value, t in entries if t.outcome == "committed"]
        values = [value for value, _ in committed]
        name = f"counter {counter_id} of {final.database}"
        if len(set(values)) < len(values) or any(value >= final_value for value in values):
            yield Violation("lost_update", f"{name} is {final_value} after {len(values)} commits")
        if missing := set(range(final_value)) - {value for value, _ in entries}:
            yield Violation("failed_but_committed", f"no commit incremented {name} from {missing}")
        yield from check_real_time_order([t for _, t in committed])
