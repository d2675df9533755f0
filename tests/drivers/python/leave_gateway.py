"""Polls `phase` until the test has paused the first gateway and set it, and prints the error count.

Its arguments are the driver, the gateways and the password. `docs/fleet.md` links to this file.
"""

import asyncio
import socket
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

import asyncpg
import psycopg

ANSWER_TIMEOUT_S = 20
CONNECT_TIMEOUT_S = 2
POLL_INTERVAL_S = 0.05
POLL_QUERY = "SELECT count(*) FROM phase"


@contextmanager
def limit_wait(connection: psycopg.Connection) -> Iterator[None]:
    """Makes the block's statements raise OperationalError after ANSWER_TIMEOUT_S."""
    with socket.socket(fileno=socket.dup(connection.fileno())) as duplicate:
        timer = threading.Timer(ANSWER_TIMEOUT_S, duplicate.shutdown, [socket.SHUT_RDWR])
        timer.start()
        try:
            yield
        finally:
            timer.cancel()


def poll_with_psycopg(gateways: str, password: str) -> int:
    uri = (
        f"postgresql://shop:{password}@{gateways}/shop?connect_timeout={CONNECT_TIMEOUT_S}"
        "&tcp_user_timeout=3000&keepalives_idle=1&keepalives_interval=1"
    )
    error_count = 0
    while True:
        try:
            with psycopg.connect(uri, autocommit=True, application_name="poll") as connection:
                while True:
                    with limit_wait(connection):
                        if connection.execute(POLL_QUERY).fetchone() == (1,):
                            return error_count
                    time.sleep(POLL_INTERVAL_S)
        except psycopg.OperationalError:
            error_count += 1


async def connect_to_any_gateway(gateways: str, password: str) -> asyncpg.Connection:
    """asyncpg's own list of hosts has one timeout for all of them."""
    while True:
        for gateway in gateways.split(","):
            try:
                return await asyncpg.connect(
                    f"postgresql://shop:{password}@{gateway}/shop?application_name=poll",
                    timeout=CONNECT_TIMEOUT_S,
                    command_timeout=ANSWER_TIMEOUT_S,
                )
            except (OSError, TimeoutError):
                await asyncio.sleep(POLL_INTERVAL_S)


async def poll_with_asyncpg(gateways: str, password: str) -> int:
    error_count = 0
    while True:
        connection = await connect_to_any_gateway(gateways, password)
        try:
            while await connection.fetchval(POLL_QUERY) == 0:
                await asyncio.sleep(POLL_INTERVAL_S)
            return error_count
        except TimeoutError:
            error_count += 1
        finally:
            # Any other use of the connection would wait for the answer to its cancel request.
            connection.terminate()


if __name__ == "__main__":
    driver, gateways, password = sys.argv[1:]
    if driver == "psycopg":
        print(poll_with_psycopg(gateways, password))
    else:
        print(asyncio.run(poll_with_asyncpg(gateways, password)))
