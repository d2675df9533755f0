"""The threads that use one database: SQL sessions, and an operator that moves and stops it."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass

import psycopg
from admin import Admin
from record import (
    DISCONNECTED,
    REFUSED,
    Connect,
    Event,
    Handoff,
    Placement,
    Session,
    StateRead,
    Stop,
    Transaction,
    get_time,
)
from recorder import Connection, record_error
from transactions import AUTOCOMMIT_WEIGHTS, MIXED_WEIGHTS, run_random_transaction

# Autocommit sessions send at multiples of this time, so that their writes arrive together.
BURST_INTERVAL = 0.02
PLACEMENT_POLL_INTERVAL = 0.05
CONCURRENCY_CONTROLS = ["hybrid", "optimistic", "lock"]


@dataclass(frozen=True)
class StateKind:
    """A kind of session state. After `create` and `write`, `read` returns the written value."""

    name: str
    create: str
    write: str
    read: str
    values: range = range(100_000, 1_000_000)
    is_pinning: bool = True


STATE_KINDS = [
    StateKind(
        "temp_table",
        "CREATE TEMP TABLE scratch AS SELECT 0 AS n",
        "UPDATE scratch SET n = {}",
        "SELECT n FROM scratch",
    ),
    StateKind(
        "prepared_statement",
        "PREPARE saved AS SELECT 0",
        "DEALLOCATE ALL; PREPARE saved AS SELECT {}",
        "EXECUTE saved",
    ),
    StateKind(
        "pragma",
        "SELECT 1",
        "PRAGMA recursive_triggers = {}",
        "PRAGMA recursive_triggers",
        range(1, 2),
    ),
    StateKind(
        "setting",
        "SELECT 1",
        "SET application_name = '{}'",
        "SHOW application_name",
        is_pinning=False,
    ),
]


@dataclass(frozen=True)
class Profile:
    """The settings and the load of one database."""

    # One of `CONCURRENCY_CONTROLS`, or "changing" for all of them in turn.
    concurrency_control: str
    session_state: str
    thread_count: int
    autocommit_thread_count: int = 0
    # Whether its sessions are so short and rare that it keeps stopping.
    is_intermittent: bool = False
    # Otherwise its retention period is 1 s, so that only open transactions keep their snapshots.
    keeps_history: bool = True

    def permits_conflict(self, transaction: Transaction) -> bool:
        if self.thread_count + self.autocommit_thread_count == 1:
            return False
        starts_with_write = any(
            sql.startswith(("INSERT", "UPDATE", "DELETE")) for sql, _ in transaction.statements[:1]
        )
        # The query of a cursor is recorded only once all its rows are fetched.
        return (
            self.concurrency_control != "lock"
            or not starts_with_write
            or transaction.kind == "cursor"
        )


@dataclass
class Database:
    name: str
    password: str
    profile: Profile
    gateways: list[str]
    admin: Admin
    events: list[Event]
    finished: threading.Event

    def open_connection(self, gateway: str = "", *, names_statements: bool = False) -> Connection:
        gateway = gateway or random.choice(self.gateways)
        return psycopg.connect(
            f"postgresql://{self.name}:{self.password}@{gateway}/{self.name}",
            autocommit=True,
            prepare_threshold=2 if names_statements else None,
            connect_timeout=40,
            keepalives_idle=2,
            keepalives_interval=2,
            tcp_user_timeout=30_000,
        )

    def connect_repeatedly(
        self, *, names_statements: bool = False
    ) -> Iterator[tuple[Connection, Connect]]:
        while not self.finished.wait(
            random.expovariate(1.5 if self.profile.is_intermittent else 5)
        ):
            connect = Connect(
                start=get_time(),
                database=self.name,
                gateway=random.choice(self.gateways),
                session_id=random.randbytes(8).hex(),
            )
            self.events.append(connect)
            try:
                connection = self.open_connection(
                    connect.gateway, names_statements=names_statements
                )
            except psycopg.Error as error:
                connect.end = get_time()
                record_error(connect, error)
                # libpq does not expose the SQLSTATE of a failed connection. 57P03 has this hint.
                if "FATAL" in str(error):
                    connect.error = REFUSED if "HINT:  Retry" in str(error) else "FATAL"
                continue
            connect.end = get_time()
            with contextlib.closing(connection):
                yield connection, connect

    def run_transactions(self, *, is_autocommit: bool = False) -> None:
        weights = AUTOCOMMIT_WEIGHTS if is_autocommit else MIXED_WEIGHTS
        names_statements = self.profile.session_state == "migrate" and random.random() < 0.7
        for connection, connect in self.connect_repeatedly(names_statements=names_statements):
            session = Session(start=get_time(), database=self.name)
            self.events.append(session)
            for _ in range(random.randint(1, 4 if self.profile.is_intermittent else 2000)):
                if self.finished.is_set() or connection.closed:
                    break
                transaction = run_random_transaction(connection, self.name, weights)
                transaction.gateway, transaction.session_id = connect.gateway, connect.session_id
                transaction.may_conflict &= self.profile.permits_conflict(transaction)
                transaction.may_deadlock &= self.profile.permits_conflict(transaction)
                self.events.append(transaction)
                if transaction.error is None:
                    session.end = transaction.start
                if is_autocommit:
                    time.sleep(-get_time() % BURST_INTERVAL)
                    continue
                # An intermittent database's sessions idle for longer than its idle timeout.
                time.sleep(random.expovariate(10 if self.profile.is_intermittent else 100))

    def run_stateful_sessions(self) -> None:
        for connection, connect in self.connect_repeatedly():
            self.use_session_state(connection, connect.gateway, random.choice(STATE_KINDS))
            connection.close()
            if self.profile.session_state == "pin":
                self.finished.wait(random.uniform(1, 4))

    def use_session_state(self, connection: Connection, gateway: str, kind: StateKind) -> None:
        # libpq reports an error that arrives between two requests as a notice.
        notices: list[str | None] = []
        connection.add_notice_handler(lambda notice: notices.append(notice.sqlstate))
        value = random.choice(kind.values)
        try:
            connection.execute(kind.create)
            connection.execute(kind.write.format(value))
        except psycopg.Error:
            return
        session = Session(start=get_time(), database=self.name, is_pinning=kind.is_pinning)
        self.events.append(session)
        expected = [str(value)]
        for _ in range(random.randint(5, 30 if self.profile.session_state == "pin" else 150)):
            if connection.closed or self.finished.wait(random.expovariate(20)):
                return
            read = StateRead(
                start=get_time(),
                database=self.name,
                gateway=gateway,
                kind=kind.name,
                expected=list(expected),
            )
            self.events.append(read)
            try:
                read.observed = str(connection.execute(kind.read).fetchall()[0][0])
                session.end = read.start
                # Replacing a prepared statement would drop the pin for a moment.
                if kind.name != "prepared_statement" and random.random() < 0.5:
                    value = random.choice(kind.values)
                    expected.append(str(value))
                    connection.execute(kind.write.format(value))
                    expected = [str(value)]
            except psycopg.Error as error:
                record_error(read, error)
                if read.error == DISCONNECTED and "57P02" in notices:
                    read.error, read.message = "57P02", "received as a notice"
            read.end = get_time()
            if read.error in [DISCONNECTED, "57P02"]:
                return

    def run_handoffs(self) -> None:
        path = f"databases/{self.name}/handoffs"
        while not self.finished.wait(random.expovariate(3 if self.profile.is_intermittent else 20)):
            start = get_time()
            size = random.choice(["small", "medium", "large"])
            handoff = self.admin.call_api("POST", path, {"size": size})
            if handoff is None:
                continue
            handoff_path = f"{path}/{handoff['id']}"
            if random.random() < 0.15:
                time.sleep(random.expovariate(30))
                self.admin.call_api("DELETE", handoff_path)
            while handoff["state"] not in ["completed", "cancelled", "failed"]:
                if self.finished.wait(0.02):
                    return
                handoff = self.admin.call_api("GET", handoff_path) or handoff
            if handoff["from_node"] not in [None, handoff["to_node"]]:
                self.events.append(
                    Handoff(
                        start=start,
                        end=get_time(),
                        database=self.name,
                        state=handoff["state"],
                        session_state=self.profile.session_state,
                    )
                )

    def record_placements(self) -> None:
        while not self.finished.wait(PLACEMENT_POLL_INTERVAL):
            start = get_time()
            if (status := self.admin.call_api("GET", f"databases/{self.name}")) is None:
                continue
            compute_ids = [status["node"], (status["handoff"] or {}).get("to_node")]
            self.events.append(
                Placement(
                    start=start,
                    end=get_time(),
                    database=self.name,
                    state=status["state"],
                    term=status["term"],
                    compute_ids=[id for id in compute_ids if id],
                    acceptor_ids=status["acceptors"] + (status["next_acceptors"] or []),
                    page_server_ids=status["page_servers"],
                )
            )

    def run_mode_changes(self) -> None:
        while not self.finished.wait(random.expovariate(2)):
            settings = {"concurrency_control": random.choice(CONCURRENCY_CONTROLS)}
            self.admin.call_api("PATCH", f"databases/{self.name}", settings)

    def run_stops(self) -> None:
        while not self.finished.wait(random.expovariate(8 if self.profile.is_intermittent else 2)):
            start = get_time()
            method, suffix = random.choice([("GET", ""), ("GET", ""), ("POST", "/stop")])
            status = self.admin.call_api(method, f"databases/{self.name}{suffix}")
            if status is not None and (method == "POST" or status["state"] == "stopped"):
                self.events.append(Stop(start=start, end=get_time(), database=self.name))
