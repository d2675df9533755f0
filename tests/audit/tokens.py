"""Checks the unique violations and generated ids of one database."""

import bisect
import itertools
from collections.abc import Iterator

from record import FinalState, Transaction
from replay import Violation


def check_tokens(transactions: list[Transaction], final: FinalState) -> Iterator[Violation]:
    inserts = [t for t in transactions if t.token_name is not None]
    winners = {t.token_name: t for t in inserts if t.id in final.token_ids}
    for insert in inserts:
        # The error is a read, so the row that caused it must be durable.
        winner = winners.get(insert.token_name)
        if insert.error == "23505" and (winner is None or insert.end < winner.start):
            yield Violation("conflict_without_commit", str(insert))
        if insert.token_id not in [None, final.token_ids.get(insert.id)]:
            yield Violation("wrong_generated_id", str(insert))

    committed = sorted((t for t in winners.values() if t.outcome == "committed"), key=get_end)
    max_ids = list(itertools.accumulate((final.token_ids[t.id] for t in committed), max, initial=0))
    for insert in committed:
        earlier_count = bisect.bisect(committed, insert.start, key=get_end)
        if final.token_ids[insert.id] <= max_ids[earlier_count]:
            yield Violation("descending_id", str(insert))


def get_end(transaction: Transaction) -> float:
    return transaction.end
