"""A client of the admin API."""

import http.client
import json
import os
import random
import subprocess
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]


def wait_until(is_done: Callable[[], object], description: str, timeout: float = 90) -> None:
    deadline = time.monotonic() + timeout
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout} s until {description}")
        time.sleep(0.1)


@dataclass
class Admin:
    urls: list[str]
    token: str
    binary: str

    def call_api(
        self, method: str, path: str, body: Json | None = None, timeout: float = 5
    ) -> Json | None:
        """Calls a random controller. Returns None if it refuses the call or does not answer."""
        request = urllib.request.Request(
            f"{random.choice(self.urls)}/v1/{path}",
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {self.token}"},
            method=method,
        )
        try:
            with urllib.request.urlopen(request, timeout=timeout) as response:
                result: Json = json.loads(response.read() or "{}")
                return result
        except (OSError, http.client.HTTPException):
            return None

    def run_command(self, *arguments: str) -> bytes:
        """Runs `tenure` with `arguments`, and returns its standard output."""
        variables = {"TENURE_ADMIN_URL": ",".join(self.urls), "TENURE_ADMIN_TOKEN": self.token}
        argv = [self.binary, *arguments]
        return subprocess.run(
            argv, env=os.environ | variables, check=True, capture_output=True, timeout=90
        ).stdout

    def list_nodes(self) -> list[Json]:
        """Returns an empty list if the call fails."""
        nodes: list[Json] = (self.call_api("GET", "nodes") or {}).get("nodes", [])
        return nodes

    def are_all_nodes_up(self) -> bool:
        nodes = self.list_nodes()
        has_cut = any("is cut" in notice for node in nodes for notice in node["notices"])
        return {node["state"] for node in nodes} == {"up"} and not has_cut
