"""Checks the locking clauses of one database against docs/transactions.md."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator

from record import Transaction
from replay import Violation


def check_locks(
    transactions: list[Transaction], has_fault: Callable[[Transaction], object]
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
            [t for t in attempts if t.is_lock_refused and not has_fault(t)],
            [t for t in attempts if not t.is_lock_refused],
        )


def check_exclusion(holders: list[Transaction]) -> Iterator[Violation]:
    for first, second in itertools.pairwise(sorted(holders, key=lambda t: t.lock_start)):
        if second.lock_start < first.open_end:
            yield Violation("lock_held_twice", f"{second} locked the row of {first}")


def check_refusals(refusals: list[Transaction], others: list[Transaction]) -> Iterator[Violation]:
    """NOWAIT fails, and SKIP LOCKED skips, only while one of `others` may have the row."""
    starts, ends = sorted(t.start for t in others), sorted(t.end for t in others)
    for refusal in refusals:
        if bisect.bisect(starts, refusal.end) == bisect.bisect(ends, refusal.start):
            yield Violation("lock_without_holder", str(refusal))
