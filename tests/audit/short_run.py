"""The fixed faults of the audit that `cargo test` runs. Each step waits for an observed event."""

from collections.abc import Iterator

from admin import Admin, Json, wait_until
from clients import Profile
from link_faults import CUT, LinkFault
from local_cluster import LocalCluster
from record import (
    DISCONNECTED,
    Event,
    Failure,
    Fault,
    Handoff,
    StateRead,
    Transaction,
    get_time,
    select_events,
)

SHORT_PROFILES = [
    Profile("hybrid", "migrate", 4, autocommit_thread_count=2),
    Profile("changing", "pin", 3, keeps_history=False),
    Profile("hybrid", "migrate", 1, is_intermittent=True),
]
PROGRESS_LSN_COUNT = 40
MIN_COMMIT_COUNT = 100


def inject_fixed_faults(cluster: LocalCluster, database: str) -> None:
    """`database` must have a steady load and migrate its session state."""
    admin = cluster.admin
    computes, acceptors = cluster.list_nodes("compute"), cluster.list_nodes("acceptor")
    wait_for_progress(admin, database)
    # A duration of 0 always kills, and another may pause.
    for nodes, duration in [
        (computes[::2], 2),
        (acceptors[:1], 0),
        (computes, 0),
        (cluster.nodes, 0),
    ]:
        cluster.interrupt_and_recover(nodes, [], [duration])
        wait_for_progress(admin, database)
    compute_ids = [node.id for node in computes]
    cut = LinkFault(compute_ids, [acceptors[0].id], CUT, is_tolerated=True)
    links = [(id, acceptors[0].id) for id in compute_ids]
    cluster.impair_and_recover(cut, links, [], lambda: wait_for_progress(admin, database))
    wait_for_progress(admin, database)


def wait_for_progress(admin: Admin, database: str) -> None:
    """Waits for commits, and for two handoffs so that the first is certainly in the record."""
    lsns: list[int] = []
    handoff_ids: list[set[int]] = []

    def has_progress() -> bool:
        status: Json = admin.call_api("GET", f"databases/{database}") or {}
        listing = admin.call_api("GET", f"databases/{database}/handoffs")
        if not status.get("commit_lsn") or listing is None:
            return False
        lsns.append(status["commit_lsn"])
        handoff_ids.append(
            {
                handoff["id"]
                for handoff in listing["handoffs"]
                if handoff["state"] == "completed" and handoff["from_node"] != handoff["to_node"]
            }
        )
        has_moved = len(handoff_ids[-1] - handoff_ids[0]) >= 2
        return has_moved and lsns[-1] >= lsns[0] + PROGRESS_LSN_COUNT

    wait_until(has_progress, f"{database} commits and moves")


def check_coverage(events: list[Event]) -> Iterator[Failure]:
    """A record in which nothing happened has no violation."""
    transactions = select_events(events, Transaction)
    faults = select_events(events, Fault)
    commits = [t for t in transactions if t.outcome == "committed"]
    conditions = {
        f"{MIN_COMMIT_COUNT} commits": len(commits) >= MIN_COMMIT_COUNT,
        "a commit after each fault": all(any(t.end > f.end for t in commits) for f in faults),
        "a transaction that a fault ended": any(
            t.error in ["08007", DISCONNECTED] or (t.error == "40001" and "writer" in t.message)
            for t in transactions
        ),
        "a handoff": any(h.state == "completed" for h in select_events(events, Handoff)),
        "a read of session state": any(r.observed for r in select_events(events, StateRead)),
        "a link fault that met traffic": any(fault.impaired_chunk_count for fault in faults),
    }
    for description, is_met in conditions.items():
        if not is_met:
            yield Failure(start=get_time(), description=f"the record lacks {description}")
