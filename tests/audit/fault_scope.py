"""Decides which faults can explain what a client of one database saw."""

import itertools
import math
from collections import defaultdict

from record import Connect, Copy, Event, Fault, Placement, Request, Transaction, select_events


class FaultScope:
    """Limits each fault to the databases, gateways and sessions that it can have affected.

    Where the record does not prove that a request was out of a fault's reach, it was within it.
    """

    def __init__(self, faults: list[Fault], database_events: list[Event]) -> None:
        placements = sorted(select_events(database_events, Placement), key=lambda p: p.start)
        commits = [
            t for t in select_events(database_events, Transaction) if t.outcome == "committed"
        ]
        self.effects = [FaultEffect(fault, placements, commits) for fault in faults]

    def find_faults(self, event: Event) -> list[Fault]:
        """Returns the faults that may fail `event`."""
        return [effect.fault for effect in self.effects if effect.may_fail(event)]

    def has_delay(self, event: Event) -> bool:
        return any(
            effect.may_fail(event) or (effect.fault.may_delay and effect.overlaps(event))
            for effect in self.effects
        )

    def may_retain_locks(self, event: Event) -> bool:
        """Returns whether locks may outlast their transactions, as those of any lost gateway do."""
        return self.has_delay(event) or any(
            effect.fault.gateways and effect.overlaps(event) for effect in self.effects
        )


class FaultEffect:
    """What one fault can have done to one database."""

    def __init__(
        self, fault: Fault, placements: list[Placement], commits: list[Transaction]
    ) -> None:
        self.fault = fault
        self.is_database_affected = may_affect_database(fault, placements)
        # A failover that has begun can still depose a writer after its node is up again.
        up_time = fault.up_time or fault.end
        settle_time = min(
            (p.end for p in placements if p.start > up_time and p.state != "starting"),
            default=math.inf,
        )
        self.gateway_recovery_times: dict[str, float] = defaultdict(lambda: math.inf)
        self.session_recovery_times: dict[str, float] = defaultdict(lambda: math.inf)
        is_compute_only = set(fault.node_ids_by_role) == {"compute"}
        for commit in sorted(commits, key=lambda t: t.end):
            if commit.gateway and commit.start > settle_time:
                self.gateway_recovery_times.setdefault(commit.gateway, commit.end)
            # A session that commits while the nodes are away has reached a writer on another.
            is_in_outage = fault.outage_start < commit.start and commit.end < fault.outage_end
            if commit.session_id and is_compute_only and is_in_outage:
                self.session_recovery_times.setdefault(commit.session_id, commit.end)

    def overlaps(self, event: Event) -> bool:
        return self.fault.start < event.end and event.start < self.fault.end

    def may_fail(self, event: Event) -> bool:
        if not self.overlaps(event):
            return False
        # An admin call can go to a controller that is down, and a copy has its own writer.
        if isinstance(event, Copy):
            return True
        if self.fault.is_tolerated:
            return isinstance(event, Connect) and self.fault.may_refuse_connects
        gateways = self.fault.gateways
        if not isinstance(event, Request):
            return self.is_database_affected or bool(gateways)
        recovery_time = min(
            self.gateway_recovery_times[event.gateway],
            self.session_recovery_times[event.session_id],
        )
        is_affected = self.is_database_affected or event.gateway in gateways
        return is_affected and event.start < recovery_time


def may_affect_database(fault: Fault, placements: list[Placement]) -> bool:
    """Returns whether `fault` may have cost the database its writer, or prevented its start."""
    ids = defaultdict(set, {role: set(ids) for role, ids in fault.node_ids_by_role.items()})
    if set(ids) == {"gateway"}:
        return False
    before = [p for p in placements if p.end < fault.start]
    after = [p for p in placements if p.start > fault.outage_end]
    if not (ids and before and after) or len(ids["controller"]) > 1:
        return True
    observed = [p for p in placements if before[-1].start <= p.start <= after[0].start]
    return any(has_unobserved_writer(*pair) for pair in itertools.pairwise(observed)) or any(
        p.state != "running"
        or ids["compute"].intersection(p.compute_ids)
        or len(ids["acceptor"].intersection(p.acceptor_ids)) > 1
        or ids["page-server"].issuperset(p.page_server_ids)
        for p in observed
    )


def has_unobserved_writer(earlier: Placement, later: Placement) -> bool:
    """Each writer has its own term."""
    return later.term > earlier.term + 1
