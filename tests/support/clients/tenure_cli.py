"""Operates the test's cluster through the `tenure` command, as a user would."""

import json
import subprocess
import time
import uuid
from typing import Any

TIMEOUT_SECONDS = 60


def replace_gateway() -> None:
    subprocess.run(["tenure", "node", "replace", "gateway-1"], timeout=TIMEOUT_SECONDS, check=True)


class Database:
    """A new database, which is stopped until its first connection."""

    def __init__(self, session_state: str = "migrate") -> None:
        self.name = f"test_{uuid.uuid4().hex}"
        created = self.run_command(
            "create", f"--session-state={session_state}", "--autoscale=false"
        )
        self.uri: str = created["uri"]

    def run_command(self, command: str, *arguments: str) -> dict[str, Any]:
        argv = ["tenure", "db", command, self.name, *arguments, "--json"]
        result = subprocess.run(
            argv, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False
        )
        if result.returncode != 0:
            raise RuntimeError(f"{argv} failed: {result.stderr}")
        return json.loads(result.stdout or "{}")

    def move_writer(self) -> None:
        handoff = self.run_command("move")
        assert handoff["state"] == "completed"
        assert handoff["from_node"] != handoff["to_node"]

    def request_handoff(self) -> None:
        self.run_command("move", "--no-wait")

    def wait_for_handoff_state(self, state: str) -> dict[str, Any]:
        return self._wait_for_field("handoff", "state", expected=state)["handoff"]

    def stop_writer(self) -> None:
        """Stops the database once the leases of its closed sessions have ended."""
        self._wait_for_field("session_count", expected=0)
        self.run_command("stop")
        assert self.run_command("show")["state"] == "stopped"

    def _wait_for_field(self, *keys: str, expected: object) -> dict[str, Any]:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            value = status = self.run_command("show")
            for key in keys:
                value = value[key]
            if value == expected:
                return status
            assert time.monotonic() < deadline, f"expected {keys} to be {expected}: {status}"
            time.sleep(0.01)
