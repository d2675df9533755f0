#!/usr/bin/env python3
"""Takes two zones away in turn from a cluster with many awake databases, and prints the waits.

Each zone has its own network namespace, so this needs root. The gateways and the load, which is
`tenure-bench fleet peak`, are outside the zones. Each outage takes the leader's zone.
"""

import argparse
import json
import os
import resource
import secrets
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ZONE_HOSTS = {"a": "10.0.0.1", "b": "10.0.0.2", "c": "10.0.0.3"}
GATEWAY_HOST = "10.0.0.4"
CONTROLLER_PORT, ADMIN_PORT, FIRST_SQL_PORT = 7000, 6440, 5432
# One load process wakes only 16 databases at a time.
MAX_QUIET_COUNT_PER_LOAD = 2000
BASELINE_S, OUTAGE_S, RETURN_S = 3, 10, 10
THROTTLE_PERIOD_S = 0.02
SLOW_WAIT_MS = 500


@dataclass
class Node:
    zone: str | None
    role: str
    log_path: Path
    argv: list[str]
    process: subprocess.Popen[bytes] | None = None
    is_paused: bool = False

    def start_process(self) -> None:
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(self.argv, stdout=log, stderr=log)

    def send_signal(self, number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(number)
            if number == signal.SIGKILL:
                self.process.wait()


def run_command(*argv: str) -> None:
    subprocess.run(argv, check=True, stdout=subprocess.DEVNULL)


class Cluster:
    def __init__(self, options: argparse.Namespace, cleanup: ExitStack) -> None:
        self.options, self.cleanup, self.directory = options, cleanup, options.data_dir
        self.nodes: dict[str, Node] = {}
        self.prefixes: dict[str | None, list[str]] = {None: []}
        self.signal_lock = threading.Lock()
        (self.directory / "store").mkdir(parents=True, exist_ok=True)
        self.token = secrets.token_hex(32)
        for name in ("secret", "token"):
            (self.directory / name).touch(0o600)
            (self.directory / name).write_text(self.token)
        self.create_network()
        for zone in ZONE_HOSTS:
            self.add_zone_nodes(zone)
        for index in range(options.gateways):
            self.add_node(None, "gateway", "--sql-listen", f"127.0.0.1:{FIRST_SQL_PORT + index}")
        cleanup.callback(self.kill_nodes)
        self.wait_until_up()

    def create_network(self) -> None:
        run_command("ip", "link", "set", "lo", "up")
        run_command("ip", "link", "add", "name", "zones", "up", "type", "bridge")
        run_command("ip", "address", "add", f"{GATEWAY_HOST}/24", "dev", "zones")
        for zone, host in ZONE_HOSTS.items():
            holder = subprocess.Popen(
                ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"],
                stdout=subprocess.PIPE,
            )
            self.cleanup.callback(holder.kill)
            assert holder.stdout and holder.stdout.readline()
            prefix = self.prefixes[zone] = ["nsenter", "--target", str(holder.pid), "--net"]
            peer = ["peer", "name", "uplink", "netns", str(holder.pid)]
            run_command("ip", "link", "add", f"zone-{zone}", "up", "type", "veth", *peer)
            run_command("ip", "link", "set", f"zone-{zone}", "master", "zones")
            run_command(*prefix, "ip", "address", "add", f"{host}/24", "dev", "uplink")
            for device in ("lo", "uplink"):
                run_command(*prefix, "ip", "link", "set", device, "up")

    def add_zone_nodes(self, zone: str) -> None:
        admin_address, token_path = f"{ZONE_HOSTS[zone]}:{ADMIN_PORT}", self.directory / "token"
        admin_flags = ["--admin-listen", admin_address, "--admin-token-file", str(token_path)]
        self.add_node(zone, "controller", *admin_flags, "--allow-plaintext")
        store_flags = ["--object-store", str(self.directory / "store")]
        if self.options.store_delay_ms:
            store_flags += ["--store-delay-ms", str(self.options.store_delay_ms)]
        for _ in range(self.options.nodes_per_zone):
            self.add_node(zone, "acceptor")
            self.add_node(zone, "page-server", *store_flags)
            self.add_node(zone, "compute", "--size", "small")
        self.add_node(zone, "compute", "--size", "large", "--threads", "2")

    def add_node(self, zone: str | None, role: str, *flags: str) -> None:
        node_id = f"{role}-{zone or 'x'}{len(self.nodes)}"
        port = CONTROLLER_PORT + (0 if role == "controller" else len(self.nodes))
        controllers = ",".join(f"{host}:{CONTROLLER_PORT}" for host in ZONE_HOSTS.values())
        argv = [*self.prefixes[zone], str(self.options.tenure), role, *flags]
        argv += ["--node-id", node_id, "--controllers", controllers]
        argv += ["--listen", f"{ZONE_HOSTS[zone] if zone else GATEWAY_HOST}:{port}"]
        argv += ["--secret-file", str(self.directory / "secret")]
        argv += ["--failure-domain", zone or list(ZONE_HOSTS)[len(self.nodes) % len(ZONE_HOSTS)]]
        if role not in ("compute", "gateway"):
            argv += ["--data-dir", str(self.directory / node_id)]
        if role == "controller":
            cores = sorted(os.sched_getaffinity(0))[-self.options.controller_cores :]
            argv = ["taskset", "--cpu-list", ",".join(map(str, cores)), *argv]
        self.nodes[node_id] = Node(zone, role, self.directory / f"{node_id}.log", argv)
        self.nodes[node_id].start_process()

    def kill_nodes(self) -> None:
        for node in self.nodes.values():
            node.send_signal(signal.SIGKILL)

    def fetch_nodes(self) -> list[dict[str, Any]]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.addheaders = [("Authorization", f"Bearer {self.token}")]
        for host in list(ZONE_HOSTS.values()) * 200:
            try:
                with opener.open(f"http://{host}:{ADMIN_PORT}/v1/nodes", timeout=2) as response:
                    return list(json.load(response)["nodes"])
            except OSError:
                time.sleep(0.1)
        raise TimeoutError("no controller answers")

    def wait_until_up(self) -> None:
        while sum(node["state"] == "up" for node in self.fetch_nodes()) < len(self.nodes):
            time.sleep(0.2)

    def throttle_controllers(self) -> None:
        """Pauses the controllers for a part of each period, as a host that takes their cores does."""
        controllers = [node for node in self.nodes.values() if node.role == "controller"]
        share = self.options.controller_share
        while share < 1:
            for number, fraction in ((signal.SIGSTOP, 1 - share), (signal.SIGCONT, share)):
                with self.signal_lock:
                    for node in controllers:
                        if not node.is_paused:
                            node.send_signal(number)
                time.sleep(THROTTLE_PERIOD_S * fraction)

    @contextmanager
    def lose_zone(self, zone: str, fault: str) -> Iterator[None]:
        nodes = [node for node in self.nodes.values() if node.zone == zone]
        if fault == "cut":
            run_command("ip", "link", "set", f"zone-{zone}", "nomaster")
            yield
            run_command("ip", "link", "set", f"zone-{zone}", "master", "zones")
            return
        with self.signal_lock:
            for node in nodes:
                node.is_paused = True
                node.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        yield
        for node in nodes:
            node.start_process() if fault == "kill" else node.send_signal(signal.SIGCONT)
            node.is_paused = False

    def start_fleet_command(self, load_index: int, *flags: object) -> subprocess.Popen[bytes]:
        directory = self.directory / f"load-{load_index}"
        directory.mkdir(exist_ok=True)
        description = {
            "admin_urls": [f"http://{host}:{ADMIN_PORT}" for host in ZONE_HOSTS.values()],
            "admin_token": self.token,
            "gateways": [f"127.0.0.1:{FIRST_SQL_PORT + it}" for it in range(self.options.gateways)],
            "nodes": [],
        }
        (directory / "cluster.json").write_text(json.dumps(description))
        argv = [self.options.bench, "fleet", "--data-dir", directory, "--json", *flags]
        with (directory / "report.json").open("wb") as report:
            process = subprocess.Popen(list(map(str, argv)), stdout=report)
        self.cleanup.callback(process.kill)
        return process


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def run_outages(cluster: Cluster, options: argparse.Namespace) -> list[dict[str, Any]]:
    """Prints each outage, and returns the reports of the loads."""
    load_indexes = range(-(-options.quiet // MAX_QUIET_COUNT_PER_LOAD))
    window_s = len(options.faults) * (OUTAGE_S + RETURN_S)
    quiet_count = options.quiet // len(load_indexes)
    wake_count = options.wakes_per_second * window_s // len(load_indexes)
    flags = ["--databases", quiet_count + wake_count, "--median-kib", 8, "--concurrency", 32]
    creations = [
        cluster.start_fleet_command(index, "create", *flags)
        for index in load_indexes
        if not (options.data_dir / f"load-{index}/fleet.json").exists()
    ]
    if any(process.wait() for process in creations):
        sys.exit("the databases could not be created")
    if options.create_only:
        sys.exit()
    start_time = int(time.time() + options.startup_seconds)
    flags = ["--quiet", quiet_count, "--quiet-interval", options.quiet_interval]
    flags += ["--wakes", wake_count, "--window", window_s, "--rate", options.rate]
    flags += ["--applications", 0, "--handoff-interval", 65535, "--baseline", BASELINE_S]
    flags += ["--start-at", start_time]
    loads = [
        cluster.start_fleet_command(index, "peak", *flags, "--hot", options.hot * (index == 0))
        for index in load_indexes
    ]
    sleep_until(start_time)
    threading.Thread(target=cluster.throttle_controllers, daemon=True).start()
    for index, fault in enumerate(options.faults):
        outage_time = start_time + BASELINE_S + index * (OUTAGE_S + RETURN_S)
        sleep_until(outage_time - 1)
        views = cluster.fetch_nodes()
        zone = cluster.nodes[next(it["id"] for it in views if it["is_leader"])].zone
        assert zone
        computes = [it for it in views if it["role"] == "compute"]
        count = sum(it["database_count"] for it in computes if cluster.nodes[it["id"]].zone == zone)
        sleep_until(outage_time)
        print(f"{time.time():.3f}: {fault} of zone {zone}, with {count} writers", flush=True)
        with cluster.lose_zone(zone, fault):
            sleep_until(outage_time + OUTAGE_S)
    if any(process.wait() > 1 for process in loads):
        sys.exit("a load failed")
    paths = [options.data_dir / f"load-{index}/report.json" for index in load_indexes]
    return [json.loads(path.read_text()) for path in paths]


def print_summary(reports: list[dict[str, Any]], faults: list[str]) -> None:
    def list_waits(name: str, start_s: int, length_s: int) -> list[float]:
        timelines = (it["figures"].get(f"{name}_timeline_ms", []) for it in reports)
        return [wait for it in timelines for wait in it[max(0, start_s) : start_s + length_s]]

    phases = [("before", 0, BASELINE_S - 1)]
    for index, fault in enumerate(faults):
        # A request from just before a fault waits for it too.
        start_s = BASELINE_S - 1 + index * (OUTAGE_S + RETURN_S)
        phases += [(fault, start_s, OUTAGE_S), ("return", start_s + OUTAGE_S, RETURN_S)]
    for label, start_s, length_s in phases:
        quiet, hot = (list_waits(it, start_s, length_s) for it in ("quiet_writes", "writes_0"))
        print(
            f"{label:7} longest wait: quiet {max(quiet, default=0):5.0f} ms, "
            f"hot {max(hot, default=0):5.0f} ms; seconds with a hot wait over {SLOW_WAIT_MS} ms: "
            f"{sum(wait > SLOW_WAIT_MS for wait in hot)}"
        )
    length_s = BASELINE_S + len(faults) * (OUTAGE_S + RETURN_S)
    longest = (max(list_waits("quiet_writes", it, 1), default=0) for it in range(length_s))
    print("longest quiet wait of each second, ms:", *map(round, longest))
    figures = [report["figures"] for report in reports]
    wakes = sorted(wait for it in figures for wait in it["connect_to_first_row_samples_ms"])
    shares = (f"p{it} {wakes[(len(wakes) - 1) * it // 100]:.0f}" for it in (50, 90, 99, 100))
    attempt_ms = max(it["attempt_to_row_or_refusal"]["max_ms"] for it in figures)
    print(f"wakes, ms: {', '.join(shares)}; longest attempt {attempt_ms:.0f}")
    errors = sum((Counter(report["error_counts"]) for report in reports), Counter[str]())
    print(f"errors: {dict(errors)}")
    if late_s := max(it.get("late_start_s", 0) for it in figures):
        sys.exit(f"the load started {late_s} s late; raise --startup-seconds")
    if "wrong_answer" in errors:
        sys.exit("a history has a violation")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_dir", type=Path, help="a later run reuses its databases")
    parser.add_argument("faults", nargs="+", choices=["kill", "pause", "cut"])
    parser.add_argument("--tenure", type=Path, default="target/release/tenure")
    parser.add_argument("--bench", type=Path, default="target/release/tenure-bench")
    parser.add_argument("--quiet", type=int, default=10000, help="awake databases")
    parser.add_argument("--quiet-interval", type=int, default=10, help="seconds between writes")
    parser.add_argument("--hot", type=int, default=3, help="databases with 300 sessions")
    parser.add_argument("--rate", type=int, default=3000, help="commits/s of a hot database")
    parser.add_argument("--wakes-per-second", type=int, default=30)
    parser.add_argument("--startup-seconds", type=int, default=40, help="for the logins")
    parser.add_argument("--store-delay-ms", type=int, default=30)
    parser.add_argument("--create-only", action="store_true", help="ends before the load")
    parser.add_argument("--gateways", type=int, default=3)
    parser.add_argument("--nodes-per-zone", type=int, default=1, help="of each role")
    parser.add_argument("--controller-cores", type=int, default=1, help="shared by the three")
    parser.add_argument("--controller-share", type=float, default=0.5, help="of those cores")
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.is_isolated:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--is-isolated"])
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with ExitStack() as cleanup:
        print_summary(run_outages(Cluster(options, cleanup), options), options.faults)


if __name__ == "__main__":
    main()
