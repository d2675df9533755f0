#!/usr/bin/env python3
"""Times statements on cold caches, with a simulated object store. It prints one line for each figure.

It starts its own `tenure up`, and checks every answer. It needs psycopg and Linux.
"""

import argparse
import contextlib
import hashlib
import json
import os
import random
import signal
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg

POLL_INTERVAL_S = 0.05
STATEMENT_TIMEOUT_S = 20
CUSTOMER_COUNT = 5003
INSERT_ROW_COUNT = 100_000


def wait_until(condition: Callable[[], bool], timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while True:
        with contextlib.suppress(urllib.error.URLError, FileNotFoundError):
            if condition():
                return
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after timeout_s={timeout_s}")
        time.sleep(POLL_INTERVAL_S)


@dataclass
class Cluster:
    directory: Path

    def read_manifest(self) -> dict[str, Any]:
        return dict(json.loads((self.directory / "cluster.json").read_text()))

    def call_admin(self, method: str, path: str, body: object = None) -> dict[str, Any]:
        manifest = self.read_manifest()
        request = urllib.request.Request(
            manifest["admin_urls"][0] + path,
            data=json.dumps(body).encode() if body else None,
            headers={"Authorization": f"Bearer {manifest['admin_token']}"},
            method=method,
        )
        with urllib.request.urlopen(request, timeout=60) as response:
            return dict(json.load(response))

    def create_purchases(self, row_count: int) -> str:
        """Returns the URL of the database `shop`. A row and its index entries take about 300 bytes."""
        settings = {"name": "shop", "autoscale": False}
        password = self.call_admin("POST", "/v1/databases", settings)["password"]
        url = f"postgresql://shop:{password}@{self.read_manifest()['gateways'][0]}/shop"
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(
                "CREATE TABLE purchase (id bigint PRIMARY KEY, code text NOT NULL, customer int NOT NULL,"
                " amount int NOT NULL, note text NOT NULL)"
            )
            for first_id in range(1, row_count + 1, INSERT_ROW_COUNT):
                last_id = min(row_count, first_id + INSERT_ROW_COUNT - 1)
                connection.execute(
                    f"INSERT INTO purchase SELECT n, md5(n::text), n::bigint * 611953 % {CUSTOMER_COUNT}, 1,"
                    f" repeat('x', 150 + n % 90) FROM generate_series({first_id}, {last_id}) n"
                )
            connection.execute("CREATE UNIQUE INDEX ON purchase (code)")
            connection.execute("CREATE INDEX ON purchase (customer)")
        return url

    def stop_database(self) -> None:
        wait_until(lambda: self.call_admin("POST", "/v1/databases/shop/stop")["state"] == "stopped")

    def empty_caches(self) -> None:
        """Stops the database and restarts the page servers."""
        self.stop_database()
        logs = list((self.directory / "logs").glob("page-server-*.log"))

        def count_registrations() -> int:
            return sum(log.read_text().count("registered incarnation") for log in logs)

        expected_count = count_registrations() + len(logs)
        for node in self.read_manifest()["nodes"]:
            if node["role"] == "page-server":
                os.kill(node["pid"], signal.SIGKILL)
        wait_until(lambda: count_registrations() >= expected_count)
        wait_until(
            lambda: all(it["state"] == "up" for it in self.call_admin("GET", "/v1/nodes")["nodes"])
        )


@contextlib.contextmanager
def start_cluster(arguments: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="tenure-cold-") as directory:
        flags = [
            f"--base-port={arguments.base_port}",
            f"--store-delay-ms={arguments.store_delay_ms}",
        ]
        argv = [arguments.tenure, "up", f"--data-dir={directory}", *flags]
        with subprocess.Popen(
            argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        ) as process:
            try:
                cluster = Cluster(Path(directory))
                wait_until(lambda: bool(cluster.read_manifest()))
                yield cluster
            finally:
                process.terminate()


def time_query(url: str, name: str, sql: str, expected: int, timeout_s: float) -> None:
    """The time includes the connection, and so a wake."""
    started_at = time.monotonic()
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"SET statement_timeout = {int(timeout_s * 1000)}")
        try:
            actual = connection.execute(sql).fetchone()
        except psycopg.errors.QueryCanceled:
            print(f"{name}: over {timeout_s} s", flush=True)
            return
        assert actual == (expected,), f"{name}: actual={actual} expected={expected}"
        print(f"{name}: {time.monotonic() - started_at:.2f} s", flush=True)


def measure_statements(cluster: Cluster, arguments: argparse.Namespace) -> None:
    row_count = arguments.rows
    url = cluster.create_purchases(row_count)
    ids = random.sample(range(1, row_count + 1), 500)
    codes = ",".join(f"'{hashlib.md5(str(it).encode()).hexdigest()}'" for it in ids[:200])
    customer_rows = sum(n * 611953 % CUSTOMER_COUNT < 5 for n in range(1, row_count + 1))
    total = "SELECT sum(amount) FROM"
    newest = "SELECT amount FROM purchase ORDER BY id DESC LIMIT 50000"
    groups = "SELECT sum(amount) AS amount FROM purchase GROUP BY customer"
    for name, sql, expected in [
        ("500 ids", f"{total} purchase WHERE id IN ({','.join(map(str, ids))})", 500),
        ("200 text keys", f"{total} purchase WHERE code IN ({codes})", 200),
        ("index range", f"{total} purchase WHERE customer < 5", customer_rows),
        ("descending scan", f"{total} ({newest}) newest", 50_000),
        ("scan", f"{total} purchase", row_count),
    ]:
        cluster.empty_caches()
        time_query(url, f"cold {name}", sql, expected, arguments.timeout_s)
    time_query(url, "GROUP BY", f"{total} ({groups}) groups", row_count, arguments.timeout_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenure", default="target/release/tenure")
    parser.add_argument("--base-port", type=int, default=6430)
    parser.add_argument("--store-delay-ms", type=int, default=30)
    parser.add_argument("--rows", type=int, default=700_000)
    parser.add_argument("--timeout-s", type=float, default=STATEMENT_TIMEOUT_S)
    arguments = parser.parse_args()
    with start_cluster(arguments) as cluster:
        measure_statements(cluster, arguments)


if __name__ == "__main__":
    main()
