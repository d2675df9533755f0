"""Checks a record against the promises of docs/guarantees.md."""

import dataclasses
from collections import Counter
from collections.abc import Iterator

from entries import check_entries
from fault_scope import FaultScope
from locks import check_locks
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
    Request,
    Session,
    StateRead,
    Stop,
    Transaction,
    select_events,
)
from replay import OUTCOME_TIMEOUT, Violation, check_database
from tokens import check_tokens

MAX_HANDOFF_WAIT = 10
MAX_CONNECT_WAIT = 15
LEASE_TIMEOUT = 60


def create_scopes(events: list[Event]) -> dict[str, FaultScope]:
    faults = select_events(events, Fault)
    return {
        database: FaultScope(faults, [event for event in events if event.database == database])
        for database in sorted({event.database for event in events} - {""})
    }


def add_starvation(events: list[Event]) -> list[Event]:
    """Adds a fault that lasts for the whole record. Like any other, it excuses no wrong answer."""
    fault = Fault(
        start=min(event.start for event in events),
        end=max(event.end for event in events),
        description="any node may wait for a CPU",
        gateways=sorted({connect.gateway for connect in select_events(events, Connect)}),
    )
    return [*events, fault]


def list_gateway_faults(request: Request, faults: list[Fault]) -> list[Fault]:
    return [fault for fault in faults if request.gateway in fault.gateways]


def check_record(events: list[Event]) -> Iterator[Violation]:
    for failure in select_events(events, Failure):
        yield Violation("failure", str(failure))
    for database, scope in create_scopes(events).items():
        own_events = [event for event in events if event.database == database]
        for request in select_events(own_events, Request):
            yield from check_request(request, scope.find_faults(request), scope.has_delay(request))
        yield from check_sessions(own_events, scope)
        transactions = select_events(own_events, Transaction)
        yield from check_locks(transactions, scope.find_faults, scope.may_retain_locks)
        finals = select_events(own_events, FinalState)
        if not finals:
            yield Violation("no_final_state", database)
            continue
        copies = [copy for copy in select_events(own_events, Copy) if copy.last_commit]
        yield from check_database(transactions, copies, finals[0])
        yield from check_tokens(transactions, finals[0])
        yield from check_entries(transactions, finals[0])
        for final in finals[1:]:
            if dataclasses.replace(finals[0], start=final.start, source=final.source) != final:
                yield Violation("final_states_differ", f"{final.source} of {database}")


def permits_08007(request: Request, faults: list[Fault]) -> bool:
    """Without a confirmed commit, the gateway must have had no way to learn the outcome."""
    longest_wait = request.end - request.start
    if isinstance(request, Transaction):
        # It has failed for certain if it is interrupted before its commit is sent.
        if request.outcome != "unknown":
            return request.outcome == "committed"
        longest_wait = request.longest_wait
    has_temp_table = isinstance(request, StateRead) and request.kind == "temp_table"
    has_gateway_fault = bool(list_gateway_faults(request, faults))
    return longest_wait >= OUTCOME_TIMEOUT or has_gateway_fault or has_temp_table


def list_permitted_errors(request: Request, faults: list[Fault]) -> list[str]:
    permitted = []
    if isinstance(request, Transaction):
        permitted += request.expected_errors
        if request.may_conflict:
            permitted.append("40001")
        if request.may_deadlock:
            permitted.append("40P01")
            if request.may_deadlock_on_read and "after a deadlock" in request.message:
                permitted.append("40001")
    if faults:
        permitted += [REFUSED] if isinstance(request, Connect | Copy) else ["40001", "57P03"]
        if permits_08007(request, faults):
            permitted.append("08007")
        if isinstance(request, StateRead) and request.kind == "temp_table":
            permitted.append("57P02")
    if gateway_faults := list_gateway_faults(request, faults):
        permitted.append(DISCONNECTED)
        # A gateway whose leases were revoked closes every session.
        if any(fault.end - fault.start > LEASE_TIMEOUT for fault in gateway_faults):
            permitted.append("57P02")
    return permitted


def check_request(request: Request, faults: list[Fault], may_wait: bool) -> Iterator[Violation]:
    if request.error is not None and request.error not in list_permitted_errors(request, faults):
        yield Violation("undocumented_error" if faults else "error_without_fault", str(request))
    match request:
        case Connect() if request.end - request.start > MAX_CONNECT_WAIT:
            if not list_gateway_faults(request, faults):
                yield Violation("slow_connect", str(request))
        case Transaction() if request.longest_wait > MAX_HANDOFF_WAIT and not may_wait:
            yield Violation("slow_request", str(request))
        case StateRead() if request.observed not in [None, *request.expected]:
            yield Violation("session_state_lost", str(request))


def check_sessions(events: list[Event], scope: FaultScope) -> Iterator[Violation]:
    stops = select_events(events, Stop)
    # A failover completes a handoff whatever pins it.
    moves = [
        handoff
        for handoff in select_events(events, Handoff)
        if (handoff.state, handoff.session_state) == ("completed", "pin")
        and not scope.find_faults(handoff)
    ]
    for session in select_events(events, Session):
        for stop in stops:
            if session.start < stop.start and stop.end < session.end:
                yield Violation("stop_under_lease", f"{stop} within {session}")
        for move in moves if session.is_pinning else []:
            if session.start < move.start and move.end < session.end:
                yield Violation("handoff_under_pin", f"{move} within {session}")


def list_moved_transactions(events: list[Event]) -> list[Transaction]:
    """Returns those that were open from before a handoff was requested until it had completed."""
    moves = [handoff for handoff in select_events(events, Handoff) if handoff.state == "completed"]
    min_duration = min((move.end - move.start for move in moves), default=0)
    return [
        t
        for t in select_events(events, Transaction)
        if t.open_end - t.open_start > min_duration
        and any(
            t.open_start < move.start and move.end < t.open_end and move.database == t.database
            for move in moves
        )
    ]


def summarize_record(events: list[Event]) -> Iterator[str]:
    """Says what the run exercised, since a record in which nothing happened has no violation."""
    faults = select_events(events, Fault)
    transactions = select_events(events, Transaction)
    connects = select_events(events, Connect)
    yield f"events: {dict(Counter(type(event).__name__ for event in events))}"
    yield f"tolerated faults: {sum(fault.is_tolerated for fault in faults)}"
    yield f"link faults that met traffic: {sum(f.impaired_chunk_count > 0 for f in faults)}"
    yield f"commits: {dict(Counter(t.kind for t in transactions if t.outcome == 'committed'))}"
    yield f"copies: {dict(Counter(c.source for c in select_events(events, Copy) if c.last_commit))}"
    yield f"outcomes: {dict(Counter(t.outcome for t in transactions))}"
    yield f"errors: {dict(Counter(r.error for r in select_events(events, Request) if r.error))}"
    yield f"handoffs: {dict(Counter(h.state for h in select_events(events, Handoff)))}"
    moved = Counter(t.kind for t in list_moved_transactions(events))
    yield f"open for a whole handoff: {moved.total()} transactions, {dict(moved)}"
    lock_count = sum(t.lock_start > 0 for t in transactions)
    yield f"row locks: {lock_count} granted, {sum(t.is_lock_refused for t in transactions)} refused"
    scopes = create_scopes(events)
    effects = [e for scope in scopes.values() for e in scope.effects if not e.fault.is_tolerated]
    unaffected_count = sum(not effect.is_database_affected for effect in effects)
    yield f"databases out of a visible fault's reach: {unaffected_count} of {len(effects)}"
    waits = [t.longest_wait for t in transactions if not scopes[t.database].has_delay(t)]
    yield f"without a visible fault: {len(waits)} transactions, waits to {max(waits, default=0):.2f} s"
    waits = [
        connect.end - connect.start
        for connect in connects
        if not list_gateway_faults(connect, scopes[connect.database].find_faults(connect))
    ]
    yield f"through a healthy gateway: {len(waits)} connects, waits to {max(waits, default=0):.2f} s"
