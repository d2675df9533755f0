"""A process that forwards one node's incoming connections, and impairs those of chosen callers.

Each line of its standard input is a JSON object that maps a caller's node id to an `Impairment`.
"""

import asyncio
import contextlib
import hashlib
import json
import random
import subprocess
import sys
import time
from typing import NamedTuple

# The node listens here, and the proxy at the same port of its advertised host.
NODE_HOST = "127.0.0.2"
ADVERTISED_HOST = "127.0.0.1"
# A connection's first bytes end with a prefix of the SHA-256 hash of the caller's node id.
PREAMBLE_SIZE = 27
CALLER_HASH_SIZE = 8
RETRANSMISSION_TIMEOUT = 0.2


class Impairment(NamedTuple):
    # No byte passes and no connection closes, as when packets are dropped.
    is_cut: bool = False
    round_trip: float = 0
    # For each chunk, the probabilities that it waits for a retransmission or breaks its connection.
    loss_probability: float = 0
    reset_probability: float = 0


class LinkProxy:
    """The audit's handle of a proxy process."""

    def __init__(self, port: int) -> None:
        self.port = port
        self.impairments: dict[str, Impairment] = {}
        self.process: subprocess.Popen[bytes] | None = None

    def start_process(self) -> None:
        self.kill_process()
        argv = [sys.executable, "-B", __file__, str(self.port)]
        self.process = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.set_impairments(self.impairments)

    def kill_process(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.communicate()
            self.process = None

    def set_impairments(self, impairments: dict[str, Impairment]) -> int:
        """Returns the number of chunks that the previous impairments affected."""
        self.impairments = impairments
        if self.process is None or self.process.stdin is None or self.process.stdout is None:
            return 0
        self.process.stdin.write(json.dumps(impairments).encode() + b"\n")
        self.process.stdin.flush()
        return int(self.process.stdout.readline())


class Forwarder:
    def __init__(self, port: int) -> None:
        self.port = port
        self.impairments: dict[bytes, Impairment] = {}
        self.impaired_chunk_count = 0

    async def serve_connections(self) -> None:
        await asyncio.start_server(self.forward_connection, ADVERTISED_HOST, self.port)
        lines = asyncio.StreamReader()
        protocol = asyncio.StreamReaderProtocol(lines)
        await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
        async for line in lines:
            self.impairments = {
                hashlib.sha256(caller.encode()).digest()[:CALLER_HASH_SIZE]: Impairment(*fields)
                for caller, fields in json.loads(line).items()
            }
            print(self.impaired_chunk_count, flush=True)
            self.impaired_chunk_count = 0

    async def forward_connection(
        self, from_caller: asyncio.StreamReader, to_caller: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, EOFError), contextlib.closing(to_caller):
            preamble = await from_caller.readexactly(PREAMBLE_SIZE)
            caller = preamble[-CALLER_HASH_SIZE:]
            from_node, to_node = await asyncio.open_connection(NODE_HOST, self.port)
            to_node.write(preamble)
            await asyncio.gather(
                self.forward_bytes(caller, from_caller, to_node),
                self.forward_bytes(caller, from_node, to_caller),
            )

    async def forward_bytes(
        self, caller: bytes, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        # Reading ahead keeps a delay from also limiting the bandwidth. An empty chunk is the end.
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(4096)

        async def read_chunks() -> None:
            with contextlib.suppress(OSError):
                while chunk := await reader.read(1 << 18):
                    await chunks.put((time.monotonic(), chunk))
            await chunks.put((time.monotonic(), b""))

        reading = asyncio.create_task(read_chunks())
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while True:
                read_time, chunk = await chunks.get()
                await self.impair_chunk(caller, read_time)
                if not chunk:
                    break
                writer.write(chunk)
                await writer.drain()
        reading.cancel()

    async def impair_chunk(self, caller: bytes, read_time: float) -> None:
        if (impairment := self.impairments.get(caller)) is None:
            return
        self.impaired_chunk_count += 1
        while self.impairments.get(caller, Impairment()).is_cut:
            await asyncio.sleep(0.02)
        if random.random() < impairment.reset_probability:
            raise ConnectionResetError
        is_lost = random.random() < impairment.loss_probability
        delay = impairment.round_trip / 2 + is_lost * RETRANSMISSION_TIMEOUT
        await asyncio.sleep(read_time + delay - time.monotonic())


if __name__ == "__main__":
    asyncio.run(Forwarder(int(sys.argv[1])).serve_connections())
