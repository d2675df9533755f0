#!/usr/bin/env python3
"""Measures how soon a cluster ends an overload by itself. It needs asyncpg.

Each scenario starts `TENURE up` on its own data directory, applies open-loop loads, and prints one line.
"""

import argparse
import asyncio
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import asyncpg  # type: ignore

ROW_COUNT = 20_000
SESSION_COUNT = 20
LATENCY_LIMIT_S = 0.05
# A request that has waited this long for a session is not sent, and counts with that latency.
QUEUE_TIMEOUT_S = 2.0
STEP_S = 0.25
SCAN = "SELECT count(*) FROM item WHERE id BETWEEN $1::int AND $1::int + $2 AND tag LIKE '%x%'"

# The scheduled time since the load's start, and the latency.
Sample = tuple[float, float]
Request = Callable[[asyncpg.Connection], Awaitable[None]]


async def scan_rows(connection: asyncpg.Connection, row_count: int) -> None:
    first_id = random.randint(1, ROW_COUNT - row_count)
    assert await connection.fetchval(SCAN, first_id, row_count - 1) == row_count


async def run_transaction(connection: asyncpg.Connection) -> None:
    """About 1 ms of the writer's thread, since the scan follows a write."""
    async with connection.transaction(isolation="read_committed"):
        await connection.execute(
            "UPDATE item SET n = n + 1 WHERE id = $1", random.randint(1, ROW_COUNT)
        )
        await scan_rows(connection, 3000)


async def run_query(connection: asyncpg.Connection) -> None:
    """About 5 ms of a worker."""
    await scan_rows(connection, 15_000)


async def read_row(connection: asyncpg.Connection) -> None:
    await scan_rows(connection, 1)


@dataclass
class Load:
    uri: str
    request: Request
    # Arrivals per second, or 0 for a closed loop.
    rate: float
    duration_s: float

    async def run_sessions(self, start_time: float) -> list[Sample]:
        connections = await asyncio.gather(
            *(asyncpg.connect(self.uri, ssl=False) for _ in range(SESSION_COUNT))
        )
        samples: list[Sample] = []
        next_arrival_s = 0.0

        async def run_session(connection: asyncpg.Connection) -> None:
            nonlocal next_arrival_s
            await asyncio.sleep(start_time - time.monotonic())
            while True:
                now_s = time.monotonic() - start_time
                arrival_s = next_arrival_s = (
                    next_arrival_s + random.expovariate(self.rate) if self.rate else now_s
                )
                if arrival_s >= self.duration_s:
                    return
                await asyncio.sleep(arrival_s - now_s)
                if now_s - arrival_s < QUEUE_TIMEOUT_S:
                    await self.request(connection)
                samples.append((arrival_s, time.monotonic() - start_time - arrival_s))

        await asyncio.gather(*map(run_session, connections))
        await asyncio.gather(*(connection.close() for connection in connections))
        return samples

    def run_process(self, start_time: float) -> list[Sample]:
        random.seed()
        return asyncio.run(self.run_sessions(start_time))


def run_loads(
    loads: list[Load], run_fault: Callable[[], None] = lambda: None
) -> list[list[Sample]]:
    """Calls `run_fault` as the loads start. The start is random within the autoscaler's round."""
    start_time = time.monotonic() + 1 + random.random()
    with ProcessPoolExecutor(len(loads)) as pool:
        futures = [pool.submit(load.run_process, start_time) for load in loads]
        time.sleep(start_time - time.monotonic())
        run_fault()
        return [future.result() for future in futures]


def get_percentile_ms(
    samples: list[Sample], fraction: float, start_s: float = 0, end_s: float = 1e9
) -> float:
    latencies = sorted(latency for arrival_s, latency in samples if start_s <= arrival_s < end_s)
    return 1000 * latencies[int(fraction * len(latencies))]


def describe_recovery(samples: list[Sample], duration_s: float) -> str:
    """The recovery is the first time from which the p99 of the next second, and of the rest, is within the limit."""
    starts = (index * STEP_S for index in range(int((duration_s - 1) / STEP_S)))
    limit_ms = 1000 * LATENCY_LIMIT_S
    recoveries = (
        f"{start_s:.2f} s"
        for start_s in starts
        if all(
            get_percentile_ms(samples, 0.99, start_s, end_s) < limit_ms
            for end_s in (start_s + 1, duration_s)
        )
    )
    p50, p99 = (get_percentile_ms(samples, fraction, duration_s / 2) for fraction in (0.5, 0.99))
    return f"recovery {next(recoveries, 'never')}; second half p50 {p50:.1f} ms, p99 {p99:.1f} ms"


class Cluster:
    def __init__(self, manifest: dict[str, Any]) -> None:
        self.manifest = manifest

    def call_api(
        self, path: str, body: dict[str, Any] | None = None, method: str | None = None
    ) -> dict[str, Any]:
        headers = {"Authorization": f"Bearer {self.manifest['admin_token']}"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            f"{self.manifest['admin_urls'][0]}/v1/{path}", data, headers, method=method
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return dict(json.load(response))

    def create_database(self, name: str, **settings: str) -> str:
        """Fills it without autoscaling, so that this causes no move."""
        uri: str = self.call_api("databases", {"name": name, "autoscale": False, **settings})["uri"]

        async def fill_table() -> None:
            connection = await asyncpg.connect(uri, ssl=False)
            await connection.execute("CREATE TABLE item (id int PRIMARY KEY, n int, tag text)")
            await connection.execute(
                f"INSERT INTO item SELECT i, 0, repeat(md5(i::text), 4) || 'x' FROM generate_series(1, {ROW_COUNT}) i"
            )
            await connection.close()

        asyncio.run(fill_table())
        self.call_api(f"databases/{name}", {"autoscale": True}, "PATCH")
        return uri

    def measure_peak(self, request: Request) -> float:
        """Returns the rate of a closed loop on a `large` database."""
        uri = self.create_database("probe", size="large")
        self.call_api("databases/probe", {"autoscale": False}, "PATCH")
        (samples,) = run_loads([Load(uri, request, 0, 2)])
        return sum(arrival_s >= 1 for arrival_s, _ in samples)

    def describe_moves(self, names: list[str], start_us: float) -> str:
        handoffs = (
            it for name in names for it in self.call_api(f"databases/{name}/handoffs")["handoffs"]
        )
        moves = sorted(
            (it["ended_at_us"], it["size"]) for it in handoffs if it["state"] == "completed"
        )
        return "moves " + (
            ", ".join(f"{size} at {(end_us - start_us) / 1e6:.1f} s" for end_us, size in moves)
            or "none"
        )

    def run_scenario(
        self, loads: dict[str, Load], run_fault: Callable[[], None] = lambda: None
    ) -> str:
        """The load of the database `neighbour` is reported apart."""
        start_times_us = []

        def record_start() -> None:
            start_times_us.append(time.time() * 1e6)
            run_fault()

        results = dict(zip(loads, run_loads(list(loads.values()), record_start), strict=True))
        neighbour_samples, load = results.pop("neighbour", None), next(iter(loads.values()))
        samples = [sample for result in results.values() for sample in result]
        parts = [f"{len(results)} x {load.rate:.0f}/s", describe_recovery(samples, load.duration_s)]
        if neighbour_samples:
            parts.append(f"neighbour p99 {get_percentile_ms(neighbour_samples, 0.99):.1f} ms")
        return "; ".join([*parts, self.describe_moves(list(results), start_times_us[0])])


@contextmanager
def start_cluster(
    arguments: argparse.Namespace, compute: str, thread_count: int | None = None
) -> Iterator[Cluster]:
    environment = {
        **os.environ,
        **({"TENURE_COMPUTE_THREADS": str(thread_count)} if thread_count else {}),
    }
    with tempfile.TemporaryDirectory() as directory:
        flags = [
            "--data-dir",
            directory,
            "--base-port",
            str(arguments.base_port),
            "--compute",
            compute,
        ]
        quiet = subprocess.DEVNULL
        with subprocess.Popen(
            [arguments.tenure, "up", *flags], stdout=quiet, stderr=quiet, env=environment
        ) as process:
            try:
                while not (path := Path(directory, "cluster.json")).exists():
                    assert process.poll() is None, (
                        f"tenure up exited with status {process.returncode}"
                    )
                    time.sleep(0.05)
                yield Cluster(json.loads(path.read_text()))
            finally:
                process.terminate()


def measure_shared_thread(arguments: argparse.Namespace) -> str:
    """Three databases of one thread each need 60% of it, beside seven idle threads."""
    with start_cluster(arguments, "large=2") as cluster:
        rate = 0.6 * cluster.measure_peak(run_transaction)
        # Idle databases take the eight threads in turn, once the probe's load is forgotten.
        time.sleep(5)
        uris = {
            f"shop{it}": cluster.create_database(f"shop{it}", size="large", session_state="migrate")
            for it in range(17)
        }
        names = list(uris)[::8]
        views = [cluster.call_api(f"databases/{name}") for name in names]
        assert len({(it["node"], it.get("thread")) for it in views}) == 1, (
            "the databases do not share a thread"
        )
        return cluster.run_scenario(
            {name: Load(uris[name], run_transaction, rate, 8) for name in names}
        )


def measure_step(arguments: argparse.Namespace) -> str:
    """An idle `small` database gets 70% of a `large` one's peak of queries."""
    with start_cluster(arguments, "small=1,medium=1,large=1", thread_count=1) as cluster:
        rate = 0.7 * cluster.measure_peak(run_query)
        shop, neighbour = (
            cluster.create_database(it, session_state="migrate") for it in ("shop", "neighbour")
        )
        return cluster.run_scenario(
            {
                "shop": Load(shop, run_query, rate, 12),
                "neighbour": Load(neighbour, read_row, 200, 12),
            }
        )


def measure_slow_host(arguments: argparse.Namespace) -> str:
    """The node of a database that needs 35% of a thread is stopped for 10 ms of every 20."""
    with start_cluster(arguments, "large=2") as cluster:
        rate = 0.35 * cluster.measure_peak(run_transaction)
        uri = cluster.create_database("shop", size="large", session_state="migrate")
        node_id = cluster.call_api("databases/shop")["node"]
        pid = next(it["pid"] for it in cluster.manifest["nodes"] if it["id"] == node_id)
        is_done = threading.Event()

        def steal_cpu() -> None:
            while not is_done.wait(0.01):
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.01)
                os.kill(pid, signal.SIGCONT)

        thief = threading.Thread(target=steal_cpu)
        try:
            return cluster.run_scenario({"shop": Load(uri, run_transaction, rate, 10)}, thief.start)
        finally:
            is_done.set()
            thief.join()


SCENARIOS = {
    "shared-thread": measure_shared_thread,
    "step": measure_step,
    "slow-host": measure_slow_host,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tenure", metavar="TENURE", help="the binary")
    parser.add_argument("base_port", type=int)
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="default: all")
    parsed_arguments = parser.parse_args()
    for scenario in parsed_arguments.scenario or SCENARIOS:
        print(f"{scenario}: {SCENARIOS[scenario](parsed_arguments)}", flush=True)
