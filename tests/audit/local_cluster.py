"""A cluster on this machine, and random faults within the fault model."""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from admin import Admin, wait_until
from link_faults import LinkFault, choose_link_fault
from link_proxy import NODE_HOST, LinkProxy
from record import Event, Failure, Fault, get_time

REDUNDANT_ROLES = ["acceptor", "controller", "page-server"]


@dataclass
class Node:
    id: str
    role: str
    argv: list[str]
    data_directory: Path | None
    log_path: Path
    process: subprocess.Popen[bytes] | None = None
    is_corrupt: bool = False
    proxy: LinkProxy | None = None

    def add_proxy(self) -> None:
        index = self.argv.index("--listen") + 1
        port = int(self.argv[index].rpartition(":")[2])
        self.argv.append(f"--advertise={self.argv[index]}")
        self.argv[index] = f"{NODE_HOST}:{port}"
        self.proxy = LinkProxy(port)

    def start_process(self) -> None:
        if self.proxy is not None:
            self.proxy.start_process()
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(self.argv, stdout=log, stderr=log)

    def send_signal(self, number: signal.Signals) -> None:
        if self.process is not None:
            self.process.send_signal(number)

    def wait_until_paused(self) -> None:
        """A signal is asynchronous. Returns at once if the process has ended."""
        if self.process is not None and self.process.poll() is None:
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def kill_process(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()
            self.process = None
        # The advertised port of a dead node must refuse connections.
        if self.proxy is not None:
            self.proxy.kill_process()

    def damage_disk(self, damage: str) -> None:
        """Damages the disk of a node that is down. `outdated` swaps it with an earlier copy."""
        assert self.data_directory is not None
        copy_directory = self.data_directory.with_suffix(".copy")
        if damage == "empty":
            self.is_corrupt = False
            shutil.rmtree(self.data_directory)
            self.data_directory.mkdir()
        elif damage == "corrupt":
            self.is_corrupt = True
            for path in self.data_directory.rglob("*"):
                if path.is_file() and (size := path.stat().st_size) and random.random() < 0.5:
                    with path.open("r+b") as file:
                        file.seek(int(size * random.random() ** 4))
                        file.write(random.randbytes(1))
        elif copy_directory.exists():
            swap_directory = self.data_directory.rename(self.data_directory.with_suffix(".swap"))
            copy_directory.rename(self.data_directory)
            swap_directory.rename(copy_directory)

    def save_disk_copy(self) -> None:
        if self.data_directory is not None:
            copy_directory = self.data_directory.with_suffix(".copy")
            if not copy_directory.exists():
                shutil.copytree(self.data_directory, copy_directory)


def group_ids_by_role(nodes: list[Node]) -> dict[str, list[str]]:
    ids_by_role = defaultdict(list)
    for node in nodes:
        ids_by_role[node.role].append(node.id)
    return dict(ids_by_role)


class LocalCluster:
    """Takes the nodes' arguments from `tenure up`, and then runs them as its own children."""

    def __init__(self, binary: str, directory: Path, base_port: int, events: list[Event]) -> None:
        self.events = events
        argv = [binary, "up", f"--data-dir={directory}", f"--base-port={base_port}"]
        argv += ["--gateways=2", f"--acceptors={random.choice([3, 4])}"]
        description_path = directory / "cluster.json"
        with subprocess.Popen(argv, stdout=subprocess.DEVNULL) as up:
            try:
                wait_until(description_path.exists, "`tenure up` is ready")
                description = json.loads(description_path.read_text())
            finally:
                up.terminate()
        self.admin = Admin(description["admin_urls"], description["admin_token"], binary)
        self.gateways: list[str] = description["gateways"]
        self.nodes = [
            Node(
                node["id"],
                node["role"],
                node["argv"],
                node["data_dir"] and Path(node["data_dir"]),
                directory / "logs" / f"{node['id']}.log",
            )
            for node in description["nodes"]
        ]

    def list_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def list_gateway_addresses(self, nodes: list[Node]) -> list[str]:
        pairs = zip(self.list_nodes("gateway"), self.gateways, strict=True)
        return [address for node, address in pairs if node in nodes]

    def add_proxies(self) -> None:
        for node in self.nodes:
            node.add_proxy()

    def start_nodes(self) -> None:
        for node in self.nodes:
            node.start_process()
        self.wait_for_recovery()

    def kill_nodes(self) -> None:
        for node in self.nodes:
            node.kill_process()

    def check_logs(self) -> None:
        for node in self.nodes:
            if b"panicked" in node.log_path.read_bytes():
                self.events.append(Failure(start=get_time(), description=f"{node.id} panicked"))

    def restart_exited_nodes(self) -> None:
        """A node may refuse a corrupt disk, which the operator then empties. No other may exit."""
        for node in self.nodes:
            if node.process is None or node.process.poll() is None:
                continue
            if node.is_corrupt:
                node.damage_disk("empty")
            else:
                description = f"{node.id} exited with status {node.process.returncode}"
                self.events.append(Failure(start=get_time(), description=description))
            node.start_process()

    def wait_for_recovery(self) -> None:
        def is_recovered() -> bool:
            self.restart_exited_nodes()
            return self.admin.are_all_nodes_up()

        # The leader may not have noticed a restart at the first check.
        for _ in range(2):
            time.sleep(0.5)
            wait_until(is_recovered, "every node is up")

    def choose_nodes(self) -> list[Node]:
        # A client whose gateway is down sees nothing of the other nodes, so most faults spare them.
        has_gateways = random.random() < 0.25
        nodes = [node for node in self.nodes if has_gateways or node.role != "gateway"]
        role = random.choice(sorted({node.role for node in nodes}))
        peers = [node for node in nodes if node.role == role]
        computes = [node for node in nodes if node.role == "compute" and node not in peers]
        return random.choice(
            [
                [random.choice(peers)],
                [random.choice(peers)],
                peers,
                [random.choice(peers), *random.sample(computes, len(computes) // 2)],
                random.sample(nodes, random.randint(2, 8)),
                random.sample(nodes, len(nodes)),
            ]
        )

    def inject_link_fault(self) -> None:
        ids_by_role = group_ids_by_role(self.nodes)
        leaders = [node["id"] for node in self.admin.list_nodes() if node["is_leader"]]
        link_fault = choose_link_fault(ids_by_role, (leaders or ids_by_role["controller"])[0])
        links = link_fault.choose_links()
        # These fail while the links are faulty.
        nodes = self.choose_nodes() if random.random() < 0.2 else []
        duration = random.choice([0.5, 2, 4, 7, 12])
        self.impair_and_recover(link_fault, links, nodes, lambda: time.sleep(duration))

    def impair_and_recover(
        self,
        link_fault: LinkFault,
        links: list[tuple[str, str]],
        nodes: list[Node],
        wait_while_impaired: Callable[[], None],
    ) -> None:
        fault = Fault(
            start=get_time(),
            description=f"{link_fault.impairment} on {links}; ",
            is_tolerated=link_fault.is_tolerated and not nodes,
            gateways=self.list_gateway_addresses(nodes),
            may_delay=True,
        )
        self.events.append(fault)
        proxies = {node.id: node.proxy for node in self.nodes if node.proxy}
        try:
            for id, proxy in proxies.items():
                callers = [caller for caller, callee in links if callee == id]
                proxy.set_impairments(dict.fromkeys(callers, link_fault.impairment))
            wait_while_impaired()
            if nodes:
                self.interrupt_nodes(fault, nodes, 1, may_damage=False)
            fault.impaired_chunk_count = sum(p.set_impairments({}) for p in proxies.values())
            self.wait_for_recovery()
            fault.up_time = get_time()
            time.sleep(1)
        finally:
            fault.end = get_time()

    def inject_process_fault(self) -> None:
        nodes = self.choose_nodes()
        # These fail while the first ones recover.
        later_nodes = self.choose_nodes() if random.random() < 0.3 else []
        is_rolling = random.random() < 0.12 and len(nodes) <= 6 and not later_nodes
        durations: list[float] = [0] if is_rolling else [0, 0.3, 1, 1.5, 2, 3, 6, 6, 11, 17]
        self.interrupt_and_recover(nodes, later_nodes, durations, is_rolling=is_rolling)

    def interrupt_and_recover(
        self,
        nodes: list[Node],
        later_nodes: list[Node],
        durations: list[float],
        *,
        is_rolling: bool = False,
    ) -> None:
        roles = [node.role for node in nodes + later_nodes]
        is_redundant = (is_rolling or len(roles) == 1) and set(roles) <= set(REDUNDANT_ROLES)
        fault = Fault(
            start=get_time(),
            description="rolling restart: " if is_rolling else "",
            is_tolerated=is_redundant or set(roles) == {"controller"},
            may_refuse_connects=not is_redundant,
            gateways=self.list_gateway_addresses(nodes + later_nodes),
            node_ids_by_role={} if is_rolling or later_nodes else group_ids_by_role(nodes),
        )
        self.events.append(fault)
        try:
            for group in [[node] for node in nodes] if is_rolling else [nodes]:
                self.interrupt_nodes(fault, group, random.choice(durations), may_damage=True)
                if later_nodes:
                    time.sleep(random.expovariate(3))
                    duration = random.choice([0, 0.3, 2])
                    self.interrupt_nodes(fault, later_nodes, duration, may_damage=False)
                self.wait_for_recovery()
            fault.up_time = get_time()
            time.sleep(1)
        finally:
            fault.end = get_time()

    def interrupt_nodes(
        self, fault: Fault, nodes: list[Node], duration: float, *, may_damage: bool
    ) -> None:
        """Kills or pauses `nodes`, brings them back in another order, and records that in `fault`."""
        gap = random.choice([0, 0.02, 0.2])
        pause_probability = random.choice([0, 0, 0.5, 1]) if duration else 0
        actions = {}
        for node in nodes:
            actions[node.id] = "pause" if random.random() < pause_probability else "kill"
            node.send_signal(signal.SIGSTOP if actions[node.id] == "pause" else signal.SIGKILL)
            time.sleep(random.uniform(0, gap))
        damaged_roles = set()
        for node in nodes:
            if actions[node.id] == "pause":
                continue
            node.kill_process()
            is_damaged = may_damage and node.role not in damaged_roles and random.random() < 0.6
            if node.data_directory and is_damaged:
                damage = random.choice(["empty", "outdated", "outdated", "corrupt"])
                node.damage_disk(damage)
                actions[node.id] = damage
                if node.role != "page-server":
                    damaged_roles.add(node.role)
            else:
                node.save_disk_copy()
        for node in nodes:
            node.wait_until_paused()
        fault.outage_start = get_time()
        time.sleep(duration)
        fault.outage_end = get_time()
        for node in random.sample(nodes, len(nodes)):
            if node.process is None:
                node.start_process()
            else:
                node.send_signal(signal.SIGCONT)
            time.sleep(random.uniform(0, gap))
        summary = ", ".join(f"{action} {id}" for id, action in actions.items())
        fault.description += f"for {duration} s: {summary}; "
