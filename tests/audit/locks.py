"""Checks the locking clauses of one database against docs/transactions.md."""

import bisect
from collections import defaultdict
from collections.abc import Callable, Iterator

from record import Transaction
from replay import Violation

# How long a writer may take to notice that a client has disconnected.
RELEASE_TIMEOUT = 3

Predicate = Callable[[Transaction], object]


def check_locks(
    transactions: list[Transaction], has_fault: Predicate, has_delay: Predicate
) -> Iterator[Violation]:
    by_seat = defaultdict(list)
    for transaction in transactions:
        if transaction.seat_id is not None:
            by_seat[transaction.seat_id].append(transaction)
    for attempts in by_seat.values():
        # A deposed writer may still answer a write, but it answers no commit.
        holders = [
            t for t in attempts if t.lock_start and (t.outcome == "committed" or not has_fault(t))
        ]
        yield from check_exclusion(holders)
        yield from check_refusals(
            [t for t in attempts if t.is_lock_refused and not has_delay(t)],
            [t for t in attempts if not t.is_lock_refused],
        )


def check_exclusion(holders: list[Transaction]) -> Iterator[Violation]:
    current: list[Transaction] = []
    for holder in sorted(holders, key=lambda t: t.lock_start):
        current = [other for other in current if holder.lock_start < other.open_end]
        for other in current:
            if not (holder.is_lock_shared and other.is_lock_shared):
                yield Violation("lock_held_twice", f"{holder} locked the row of {other}")
        current.append(holder)


def check_refusals(refusals: list[Transaction], others: list[Transaction]) -> Iterator[Violation]:
    """NOWAIT fails, and SKIP LOCKED skips, only while one of `others` may have the row."""
    starts = sorted(t.start for t in others)
    ends = sorted(t.end + t.is_abandoned * RELEASE_TIMEOUT for t in others)
    for refusal in refusals:
        if bisect.bisect(starts, refusal.end) == bisect.bisect(ends, refusal.start):
            yield Violation("lock_without_holder", str(refusal))
