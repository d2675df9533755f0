"""The events of an audit, and their file format: one JSON object on each line."""

import dataclasses
import json
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, TypeVar

# Stand-ins for a SQLSTATE: the connection broke, or the server refused it with a retryable error.
DISCONNECTED = "disconnected"
REFUSED = "refused"

Outcome = Literal["committed", "failed", "unknown"]

_UNIX_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    """Returns a Unix time that never decreases, so that it orders events and matches node logs."""
    return time.monotonic() + _UNIX_OFFSET


@dataclass(kw_only=True)
class Event:
    start: float
    end: float = 0
    database: str = ""


@dataclass(kw_only=True)
class Request(Event):
    """Something that a SQL client asked for. `error` is the first SQLSTATE that it received."""

    error: str | None = None
    message: str = ""
    # The gateway's address, and a name that the audit gave the connection.
    gateway: str = ""
    session_id: str = ""


@dataclass(kw_only=True)
class Connect(Request):
    pass


@dataclass(kw_only=True)
class Transaction(Request):
    id: str
    kind: str
    outcome: Outcome = "failed"
    may_conflict: bool = False
    # Whether it locks rows in a random order.
    may_deadlock: bool = False
    # A deadlock on a read lock ends with a 40001 that names it.
    may_deadlock_on_read: bool = False
    # The SQLSTATEs that it provokes, with a timeout, a cancel or an invalid row.
    expected_errors: list[str] = field(default_factory=list)
    longest_wait: float = 0
    # Each statement as plain SQLite runs it, with the client's result as JSON if it read one.
    statements: list[tuple[str, str | None]] = field(default_factory=list)
    # When it was certainly open: from its first statement's reply to its last successful request.
    open_start: float = 0
    open_end: float = 0
    # The row that it tried to lock. It held the lock from `lock_start`, if set, to `open_end`.
    seat_id: int | None = None
    lock_start: float = 0
    is_lock_refused: bool = False
    is_lock_shared: bool = False
    # Its client disconnected, and so cannot know when the lock was released.
    is_abandoned: bool = False
    # The unique name that it inserted, and the id that it was told.
    token_name: str | None = None
    token_id: int | None = None
    # If positive, it skips the ledger and stores its id in this many rows of `entries`.
    entry_count: int = 0


@dataclass(kw_only=True)
class Copy(Request):
    """A branch or restored export, of a state from between `start` and `position_end`."""

    source: str
    position_end: float = 0
    last_commit: str | None = None
    table_digests: dict[str, str] = field(default_factory=dict)


@dataclass(kw_only=True)
class StateRead(Request):
    """A session read back its state. `expected` has several values after an unknown outcome."""

    kind: str
    expected: list[str]
    observed: str | None = None


@dataclass(kw_only=True)
class Session(Event):
    """An interval in which a session was certainly connected, with its state if `is_pinning`."""

    is_pinning: bool = False


@dataclass(kw_only=True)
class Handoff(Event):
    """A request to move a running writer, until the admin API showed its final `state`."""

    state: str
    session_state: str


@dataclass(kw_only=True)
class Stop(Event):
    """An admin call whose answer was that the database is stopped."""


@dataclass(kw_only=True)
class Placement(Event):
    """An admin call that showed a database's nodes. `compute_ids` includes a handoff's candidate."""

    state: str
    term: int
    compute_ids: list[str]
    acceptor_ids: list[str]
    page_server_ids: list[str]


@dataclass(kw_only=True)
class Fault(Event):
    """From a fault until every node is up. A tolerated fault must fail no request."""

    description: str
    is_tolerated: bool = False
    # The addresses of the gateways that were killed or paused.
    gateways: list[str] = field(default_factory=list)
    # Empty unless the fault consists only of these nodes' absence, at one time.
    node_ids_by_role: dict[str, list[str]] = field(default_factory=dict)
    # When all of those nodes were away.
    outage_start: float = 0
    outage_end: float = 0
    # When the admin API showed every node up again.
    up_time: float | None = None
    # What a tolerated fault may still do.
    may_delay: bool = False
    may_refuse_connects: bool = False
    # For a link fault, the number of chunks of data that it affected.
    impaired_chunk_count: int = 0


@dataclass(kw_only=True)
class Failure(Event):
    """A node exited by itself, or the cluster or a client did not recover."""

    description: str


@dataclass(kw_only=True)
class FinalState(Event):
    """A database after the last transaction, read from `source`."""

    source: str
    commit_order: list[str]
    table_digests: dict[str, str]
    counters: list[int]
    token_ids: dict[str, int]
    entry_counts: dict[str, int]
    integrity: str


EventT = TypeVar("EventT", bound=Event)

_EVENT_TYPES: list[type[Event]] = [
    Connect,
    Transaction,
    Copy,
    StateRead,
    Session,
    Handoff,
    Stop,
    Placement,
    Fault,
    Failure,
    FinalState,
]


def select_events(events: list[Event], event_type: type[EventT]) -> list[EventT]:
    return [event for event in events if isinstance(event, event_type)]


def save_events(events: list[Event], path: Path) -> None:
    with path.open("w") as file:
        for event in events:
            print(json.dumps({"type": type(event).__name__} | dataclasses.asdict(event)), file=file)


def load_events(path: Path) -> list[Event]:
    types = {event_type.__name__: event_type for event_type in _EVENT_TYPES}
    with path.open() as file:
        return [types[fields.pop("type")](**fields) for fields in map(json.loads, file)]
