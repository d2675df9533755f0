#!/usr/bin/env python3
"""Shows how the threads of a running `tenure up` spend their time. Needs root and `perf`.

Prints one JSON object. `threads` has the shares of each kind of thread, and of each role's busiest
one. `series` has each second's busiest compute thread and the machine's stolen time.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 0.2
# The first pattern that matches a frame of a running thread's kernel stack classifies the sample.
STACK_PATTERNS = {
    "network": re.compile(r"\b(tcp_|sock_|inet_|ip_|net_rx)"),
    "file_system": re.compile(r"\b(ext4_|vfs_fsync|blk_|filemap_)"),
}


@dataclass
class Thread:
    role: str
    name: str
    # Nanoseconds on a core and in a run queue, at the first and at the last reading.
    first_times: tuple[int, int]
    last_times: tuple[int, int]
    wait_counts: Counter[str] = field(default_factory=Counter)
    stack_counts: Counter[str] = field(default_factory=Counter)

    def get_seconds(self, index: int) -> float:
        return (self.last_times[index] - self.first_times[index]) / 1e9

    def divide_time(self, duration: float) -> Counter[str]:
        """Returns the seconds of each activity and each kind of wait."""
        running, queued = self.get_seconds(0), self.get_seconds(1)
        seconds: Counter[str] = Counter()
        for total, counts in [
            (running, self.stack_counts or Counter(["computing"])),
            (queued, Counter(["waiting_for_core"])),
            (duration - running - queued, self.wait_counts or Counter(["waiting_for_message"])),
        ]:
            seconds.update({key: total * count / counts.total() for key, count in counts.items()})
        return seconds


def sample_thread(path: Path, role: str, threads: dict[int, Thread]) -> float:
    """Returns the thread's seconds on a core since its last sample."""
    running, queued, _ = map(int, (path / "schedstat").read_text().split())
    name, _, fields = (path / "stat").read_text().partition("(")[2].rpartition(") ")
    times = (running, queued)
    thread = threads.setdefault(
        int(path.name), Thread(role, name.rstrip("-0123456789"), times, times)
    )
    if fields[0] == "D":
        thread.wait_counts["waiting_for_disk"] += 1
    elif fields[0] == "S":
        is_polling = "poll" in (path / "wchan").read_text()
        thread.wait_counts["waiting_for_message" if is_polling else "waiting_for_task"] += 1
    previous_running, thread.last_times = thread.last_times[0], times
    return (running - previous_running) / 1e9


def read_stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / 100


def sample_second(roles: dict[int, str], threads: dict[int, Thread]) -> dict[str, float]:
    start, stolen_seconds = time.time(), read_stolen_seconds()
    compute_seconds: defaultdict[str, float] = defaultdict(float)
    while time.time() < start + 1:
        time.sleep(SAMPLE_INTERVAL_SECONDS)
        for pid, role in roles.items():
            for path in Path(f"/proc/{pid}/task").iterdir():
                try:
                    compute_seconds[path.name] += sample_thread(path, role, threads) * (
                        role == "compute"
                    )
                except OSError:
                    continue  # The thread has ended.
    return {
        "unix_time": round(start, 2),
        "busiest_compute_thread": round(max(compute_seconds.values()) / (time.time() - start), 3),
        "stolen_seconds": round(read_stolen_seconds() - stolen_seconds, 2),
    }


def count_stacks(profile_path: Path, threads: dict[int, Thread]) -> None:
    command = ["perf", "script", "--input", str(profile_path), "--fields", "tid,ip,sym"]
    for sample in subprocess.check_output(command, text=True).strip().split("\n\n"):
        if thread := threads.get(int(sample.split()[0])):
            kinds = (kind for kind, pattern in STACK_PATTERNS.items() if pattern.search(sample))
            thread.stack_counts[next(kinds, "computing")] += 1


def summarize_threads(threads: list[Thread], duration: float) -> dict[str, float]:
    seconds = sum((thread.divide_time(duration) for thread in threads), Counter[str]())
    shares = {key: round(value / duration / len(threads), 3) for key, value in seconds.items()}
    cores = sum(thread.get_seconds(0) for thread in threads) / duration
    return {"thread_count": len(threads), "cores": round(cores, 2), **shares}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("seconds", type=float)
    options = parser.parse_args()
    nodes = json.loads((options.data_directory / "cluster.json").read_text())["nodes"]
    roles = {node["pid"]: node["role"] for node in nodes}
    threads: dict[int, Thread] = {}
    with tempfile.TemporaryDirectory() as directory:
        profile_path = Path(directory) / "perf.data"
        command = f"perf record -q -a -g --kernel-callchains -F 29 -e cpu-clock -o {profile_path}"
        with subprocess.Popen([*command.split(), "sleep", str(options.seconds)]):
            start, series = time.time(), []
            while time.time() < start + options.seconds:
                series.append(sample_second(roles, threads))
            duration = time.time() - start
        count_stacks(profile_path, threads)
    groups = defaultdict(list)
    for thread in sorted(threads.values(), key=lambda it: -it.get_seconds(0)):
        groups[f"{thread.role}: {thread.name}"].append(thread)
        groups.setdefault(f"{thread.role}: busiest", [thread])
    summaries = {name: summarize_threads(group, duration) for name, group in sorted(groups.items())}
    print(json.dumps({"threads": summaries, "series": series}))


if __name__ == "__main__":
    main()
