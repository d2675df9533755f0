"""Plants errors and waits during a fault that cannot have caused them."""

import dataclasses
from collections.abc import Callable

import pytest
from promises import add_starvation, check_record
from record import DISCONNECTED, Connect, Event, Fault, Placement
from short_run import check_coverage
from test_promises import NAME, create_rollback, update_event


class Record:
    """The writer's node is away from second 100 to 110, and a transaction gets 40001 at 105."""

    def __init__(self) -> None:
        self.fault = Fault(
            start=99.9,
            outage_start=100,
            outage_end=110,
            up_time=112,
            end=120,
            description="kill",
            node_ids_by_role={"compute": ["c1"]},
        )
        self.before = Placement(
            start=98,
            end=99,
            database=NAME,
            state="running",
            term=1,
            compute_ids=["c1"],
            acceptor_ids=["a1", "a2", "a3"],
            page_server_ids=["p1", "p2"],
        )
        self.after = dataclasses.replace(
            self.before, start=113, end=114, term=2, compute_ids=["c2"]
        )
        self.request = create_rollback(
            start=105, end=106, error="40001", gateway="g1", session_id="s1"
        )
        self.events: list[Event] = [self.fault, self.before, self.after, self.request]

    def set_nodes(self, role: str, *ids: str) -> "Record":
        self.fault.node_ids_by_role = {role: list(ids)}
        self.fault.gateways = list(ids) if role == "gateway" else []
        return self

    def add_gateway(self, gateway: str) -> "Record":
        self.fault.gateways.append(gateway)
        return self

    def add_commit(self, start: float, gateway: str, session_id: str) -> "Record":
        """Also moves the failed request behind the commit."""
        commit = create_rollback(start=start, end=start + 1, outcome="committed")
        update_event(commit, gateway=gateway, session_id=session_id)
        update_event(self.request, start=start + 2, end=start + 3)
        self.events.append(commit)
        return self


def list_failed_checks(events: list[Event]) -> list[str]:
    return [check for check, _ in check_record(events) if check != "no_final_state"]


UNEXCUSED = "error_without_fault"
CASES: list[tuple[str, Callable[[Record], object]]] = [
    ("", lambda r: None),
    ("", lambda r: r.set_nodes("compute", "c2")),
    (UNEXCUSED, lambda r: r.set_nodes("compute", "c3")),
    ("", lambda r: update_event(r.set_nodes("compute", "c3").after, term=3)),
    ("", lambda r: r.set_nodes("compute", "c3").events.remove(r.after)),
    ("", lambda r: r.set_nodes("acceptor", "a1", "a2")),
    (UNEXCUSED, lambda r: r.set_nodes("acceptor", "a1", "a4")),
    ("", lambda r: r.set_nodes("page-server", "p1", "p2")),
    (UNEXCUSED, lambda r: r.set_nodes("page-server", "p1", "p3")),
    ("", lambda r: r.set_nodes("gateway", "g1")),
    (UNEXCUSED, lambda r: r.set_nodes("gateway", "g2")),
    ("undocumented_error", lambda r: update_event(r.add_gateway("g2").request, error=DISCONNECTED)),
    ("", lambda r: update_event(r.request, error=None, longest_wait=11)),
    (
        "slow_request",
        lambda r: update_event(r.set_nodes("compute", "c3").request, error=None, longest_wait=11),
    ),
    # The session has reached the new writer while the old node is still away.
    (UNEXCUSED, lambda r: r.add_commit(102, "g1", "s1")),
    ("", lambda r: r.add_commit(102, "g1", "s2")),
    # The gateway has served the database since every node was up and the failover had ended.
    (UNEXCUSED, lambda r: r.add_commit(115, "g1", "s2")),
    ("", lambda r: r.add_commit(115, "g2", "s2")),
    ("", lambda r: update_event(r.add_commit(115, "g1", "s2").after, state="starting")),
]


@pytest.mark.parametrize(("expected", "change"), CASES)
def test_fault_excuses_only_what_it_can_cause(
    expected: str, change: Callable[[Record], object]
) -> None:
    record = Record()
    change(record)
    assert list_failed_checks(record.events) == expected.split()


def test_starvation_excuses_only_documented_errors() -> None:
    request = create_rollback(start=1, end=2, error="40001")
    events: list[Event] = [Connect(start=0, end=1, database=NAME), request]
    assert list_failed_checks(add_starvation(events)) == []
    request.error = "XX001"
    assert list_failed_checks(add_starvation(events)) == ["undocumented_error"]


def test_record_without_activity_lacks_coverage() -> None:
    assert len(list(check_coverage([Record().fault]))) == 6
