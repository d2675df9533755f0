"""Branches, exports and restores a database while it is written, and records what each copy holds."""

import dataclasses
import json
import random
import subprocess
import time
from pathlib import Path

import psycopg
from admin import Json
from clients import Database
from record import REFUSED, Copy, get_time
from schema import INSERT_LEDGER, SELECT_LAST_COMMIT, compute_table_digests

MEAN_INTERVAL = 15
# How far a writer's clock may be from the audit's.
MAX_CLOCK_OFFSET = 0.1


class RefusedError(Exception):
    """The admin API did not carry out a call."""


def run_copies(database: Database, directory: Path) -> None:
    sources = ["present"] + (["lsn", "time", "import"] if database.profile.keeps_history else [])
    while not database.finished.wait(random.expovariate(1 / MEAN_INTERVAL)):
        copy = Copy(start=get_time(), database=database.name, source=random.choice(sources))
        name = f"copy_{random.randbytes(4).hex()}"
        try:
            if copy.source == "import":
                created = restore_export(database, name, copy, directory / f"{name}.sqlite")
            else:
                created = create_branch(database, name, copy)
            read_copy(dataclasses.replace(database, name=name, password=created["password"]), copy)
        except (RefusedError, psycopg.OperationalError, subprocess.SubprocessError) as error:
            copy.error, copy.message = REFUSED, f"{error} {getattr(error, 'stderr', '')}"
        copy.end = get_time()
        database.events.append(copy)
        database.admin.call_api("DELETE", f"databases/{name}")


def call_api(database: Database, method: str, path: str, body: Json | None = None) -> Json:
    if (result := database.admin.call_api(method, path, body, timeout=30)) is None:
        raise RefusedError(f"{method} {path} with {body}")
    return result


def create_branch(database: Database, name: str, copy: Copy) -> Json:
    ancestor: Json = {"name": database.name}
    if copy.source == "lsn":
        ancestor["lsn"] = call_api(database, "GET", f"databases/{database.name}/snapshot")["lsn"]
    elif copy.source == "time":
        ancestor["timestamp_us"] = int((time.time() + MAX_CLOCK_OFFSET) * 1e6)
        time.sleep(2 * MAX_CLOCK_OFFSET)
    if copy.source != "present":
        copy.position_end = get_time()
        database.finished.wait(random.uniform(0, 5))
    created = call_api(database, "POST", "databases", {"name": name, "ancestor": ancestor})
    copy.position_end = copy.position_end or get_time()
    return created


def restore_export(database: Database, name: str, copy: Copy, path: Path) -> Json:
    database.admin.run_command("db", "export", database.name, str(path))
    copy.position_end = get_time()
    try:
        output = database.admin.run_command("db", "import", name, str(path), "--json")
    finally:
        path.unlink()
    created: Json = json.loads(output)
    return created


def read_copy(database: Database, copy: Copy) -> None:
    """Also writes to the copy. That commit is an unknown one if it reaches the original."""
    with database.open_connection() as connection:
        digests = compute_table_digests(lambda sql: connection.execute(sql).fetchall())
        [(copy.last_commit,)] = connection.execute(SELECT_LAST_COMMIT)
        copy.table_digests = digests
        connection.execute(INSERT_LEDGER, [database.name])
