"""Records what psycopg clients see while nodes fail, and checks the record against each promise.

It uses only public interfaces, and shares no code with Tenure's own load generator and checker.
"""

import argparse
import contextlib
import multiprocessing
import random
import signal
import sqlite3
import sys
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

from admin import Admin, wait_until
from clients import Database, Profile
from copies import run_copies
from entries import ENTRY_ROUTINES
from local_cluster import LocalCluster
from promises import add_starvation, check_record, summarize_record
from record import Event, Failure, Fault, get_time, load_events, save_events
from schema import SCHEMA, read_final_state
from short_run import SHORT_PROFILES, check_coverage, inject_fixed_faults
from transactions import run_load, run_transaction

PROFILES = [
    Profile("hybrid", "pin", 8),
    Profile("hybrid", "migrate", 8, keeps_history=False),
    Profile("hybrid", "migrate", 2, autocommit_thread_count=12),
    Profile("hybrid", "migrate", 0, autocommit_thread_count=8),
    Profile("optimistic", "migrate", 4),
    Profile("lock", "pin", 3, autocommit_thread_count=3),
    Profile("changing", "migrate", 3),
    Profile("hybrid", "migrate", 1),
    Profile("hybrid", "pin", 1, is_intermittent=True),
    Profile("hybrid", "pin", 1, is_intermittent=True, keeps_history=False),
    Profile("hybrid", "migrate", 1, is_intermittent=True),
]


class Audit:
    def __init__(
        self,
        admin: Admin,
        gateways: list[str],
        events: list[Event],
        directory: Path,
        profiles: list[Profile],
    ) -> None:
        self.admin = admin
        self.events = events
        self.directory = directory
        self.finished = threading.Event()
        self.databases = [self.create_database(profile, gateways) for profile in profiles]

    def create_database(self, profile: Profile, gateways: list[str]) -> Database:
        name = f"{profile.concurrency_control}_{profile.session_state}_{random.randbytes(3).hex()}"
        settings = {"name": name, "session_state": profile.session_state, "idle_timeout_ms": 30}
        if profile.concurrency_control != "changing":
            settings["concurrency_control"] = profile.concurrency_control
        if not profile.keeps_history:
            settings["retention_ms"] = 1000
        created = self.admin.call_api("POST", "databases", settings, timeout=60)
        if created is None:
            raise RuntimeError(f"cannot create the database {settings}")
        database = Database(
            name, created["password"], profile, gateways, self.admin, self.events, self.finished
        )
        with database.open_connection() as connection:
            connection.execute(SCHEMA + ENTRY_ROUTINES)
            self.events.append(run_transaction(connection, name, run_load))
        return database

    def list_tasks(self, database: Database) -> list[Callable[[], None]]:
        profile = database.profile
        tasks: list[Callable[[], None]] = [
            database.run_handoffs,
            database.run_stops,
            database.record_placements,
            partial(run_copies, database, self.directory),
        ]
        tasks += [database.run_transactions] * profile.thread_count
        tasks += [
            partial(database.run_transactions, is_autocommit=True)
        ] * profile.autocommit_thread_count
        if not profile.is_intermittent:
            tasks += [database.run_stateful_sessions] * (1 if profile.session_state == "pin" else 3)
        if profile.concurrency_control == "changing":
            tasks.append(database.run_mode_changes)
        return tasks

    def run_task(self, task: Callable[..., None], *arguments: object) -> None:
        """Records an exception instead of raising it, so that the rest is still checked."""
        try:
            task(*arguments)
        except Exception:  # noqa: BLE001
            self.events.append(Failure(start=get_time(), description=traceback.format_exc()))

    def run_clients(self, inject_faults: Callable[[], None]) -> None:
        """Gives each database a process, since one interpreter would limit the load."""
        context = multiprocessing.get_context("fork")
        pipes = []
        for database in self.databases:
            pipe, child_pipe = context.Pipe()
            context.Process(
                target=self.run_database, args=[database, child_pipe], daemon=True
            ).start()
            child_pipe.close()
            pipes.append(pipe)
        self.run_task(inject_faults)
        for pipe in pipes:
            pipe.send("finish")
        for pipe in pipes:
            self.events.extend(pipe.recv())

    def run_database(self, database: Database, pipe: Connection) -> None:
        """Runs in a forked process until `pipe` has a message, and answers with its events."""
        self.events.clear()
        threads = [
            threading.Thread(target=self.run_task, args=[task], daemon=True)
            for task in self.list_tasks(database)
        ]
        for thread in threads:
            thread.start()
        pipe.recv()
        self.finished.set()
        self.run_task(wait_until, lambda: not any(t.is_alive() for t in threads), "all clients end")
        self.run_task(self.read_final_states, database)
        pipe.send(list(self.events))

    def read_final_states(self, database: Database) -> None:
        """Reads `database` from its current writer, after a stop and a wake, and from an export."""
        name = database.name
        for source in ["writer", "wake"]:
            with database.open_connection() as connection:
                self.events.append(
                    read_final_state(name, source, lambda sql: connection.execute(sql).fetchall())
                )
            wait_until(
                lambda: self.admin.call_api("POST", f"databases/{name}/stop"), f"{name} stops"
            )
        path = self.directory / f"{name}.sqlite"
        self.admin.run_command("db", "export", name, str(path))
        with contextlib.closing(sqlite3.connect(path)) as export:
            self.events.append(
                read_final_state(name, "export", lambda sql: export.execute(sql).fetchall())
            )


def record_local_run(options: argparse.Namespace, events: list[Event]) -> None:
    cluster = LocalCluster(options.binary, options.output / "cluster", options.base_port, events)
    injectors = [cluster.inject_process_fault]
    if not options.handoffs_only and not options.no_link_faults:
        cluster.add_proxies()
        injectors.append(cluster.inject_link_fault)

    def inject_faults() -> None:
        deadline = get_time() + options.seconds
        while get_time() < deadline:
            time.sleep(random.uniform(1, 3))
            if not options.handoffs_only:
                random.choice(injectors)()

    try:
        cluster.start_nodes()
        profiles = SHORT_PROFILES if options.short else PROFILES
        audit = Audit(cluster.admin, cluster.gateways, events, options.output, profiles)
        inject_fixed = partial(inject_fixed_faults, cluster, audit.databases[0].name)
        audit.run_clients(inject_fixed if options.short else inject_faults)
    finally:
        cluster.kill_nodes()
    cluster.check_logs()
    if options.short:
        events.extend(list(check_coverage(events)))


def record_remote_run(options: argparse.Namespace, events: list[Event]) -> None:
    admin = Admin(
        options.admin_urls.split(","), options.admin_token_file.read_text().strip(), options.binary
    )

    def wait_for_faults() -> None:
        time.sleep(options.quiet_seconds)
        fault = Fault(
            start=get_time(),
            description="external",
            is_tolerated=options.faults == "tolerated",
            gateways=options.gateways.split(",") if options.faults == "any" else [],
        )
        events.append(fault)
        time.sleep(options.seconds)
        try:
            wait_until(admin.are_all_nodes_up, "every node is up")
            time.sleep(2)
        finally:
            fault.end = get_time()
        time.sleep(options.quiet_seconds)

    audit = Audit(admin, options.gateways.split(","), events, options.output, PROFILES)
    audit.run_clients(wait_for_faults)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a cluster and inject random faults")
    local.add_argument("--base-port", type=int, default=6430)
    variants = local.add_mutually_exclusive_group()
    variants.add_argument(
        "--short", action="store_true", help="three databases and five fixed faults"
    )
    variants.add_argument("--handoffs-only", action="store_true", help="inject no fault")
    variants.add_argument(
        "--no-link-faults", action="store_true", help="connect the nodes without proxies"
    )
    remote = commands.add_parser("remote", help="use a cluster into which you inject faults")
    remote.add_argument("--admin-urls", required=True, help="separated by commas")
    remote.add_argument("--admin-token-file", type=Path, required=True)
    remote.add_argument("--gateways", required=True, help="HOST:PORT, separated by commas")
    remote.add_argument(
        "--quiet-seconds", type=float, default=10, help="time without faults, before and after"
    )
    remote.add_argument(
        "--faults",
        choices=["tolerated", "not-gateways", "any"],
        default="any",
        help="what will fail; `tolerated` is one acceptor, page server or controller at a time",
    )
    check = commands.add_parser("check", help="check an earlier record again")
    for command in [local, remote]:
        command.add_argument("--binary", default="tenure")
        command.add_argument("--seconds", type=float, default=120, help="time with faults")
    for command in [local, remote, check]:
        command.add_argument(
            "--overloaded",
            action="store_true",
            help="permit a paused node's errors and delays at any time, as a starved one causes them",
        )
        command.add_argument("output", type=Path, help="the directory of the record")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    record_path = options.output / "record.jsonl"
    if options.command != "check":
        options.output.mkdir(parents=True)
        events: list[Event] = []
        try:
            (record_local_run if options.command == "local" else record_remote_run)(options, events)
        finally:
            save_events(list(events), record_path)
    events = load_events(record_path)
    counts: Counter[str] = Counter()
    for check, details in check_record(add_starvation(events) if options.overloaded else events):
        counts[check] += 1
        if counts[check] <= 5:
            print(f"{check}: {details[:1500]}")
    print(*summarize_record(events), f"violations: {dict(counts)}", sep="\n")
    return 1 if counts else 0


if __name__ == "__main__":
    sys.exit(main())
