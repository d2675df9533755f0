"""psycopg 3 and its pool, with default settings."""

import datetime as dt
import decimal
import socket
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import Connection, errors
from psycopg.pq import TransactionStatus
from psycopg.types.json import Json, Jsonb
from psycopg_pool import ConnectionPool

from tenure_cli import Database, replace_gateway

ENDLESS_QUERY = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT {} FROM r"
VALUES = [
    ("bigint", -(2**63)),
    ("integer", 7),
    ("double precision", 0.1),
    ("numeric(10, 2)", decimal.Decimal("12345.67")),
    ("text", "naïve '007' \\ 🐘"),
    ("varchar(9)", "007"),
    ("bytea", b"\x00\xff\\"),
    ("boolean", False),
    ("timestamp", dt.datetime.fromisoformat("2024-05-06 07:08:09.123456")),
    ("timestamptz", dt.datetime.fromisoformat("1969-12-31 23:59:59.5+05:30")),
    ("date", dt.date(1999, 12, 31)),
    ("time", dt.time(23, 59, 59, 1)),
    ("uuid", uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")),
    ("json", Json({"a": [1, None, "é"]})),
    ("jsonb", Jsonb(12)),
]


@pytest.fixture
def connection(database: Database) -> Iterator[Connection]:
    with psycopg.connect(database.uri) as connection:
        connection.execute("CREATE TABLE items (id serial PRIMARY KEY, n integer UNIQUE)")
        connection.commit()
        yield connection


def list_items(connection: Connection) -> list[int]:
    return [n for (n,) in connection.execute("SELECT n FROM items ORDER BY n")]


@pytest.mark.parametrize("placeholder", ["%s", "%t", "%b"])
def test_values_round_trip_through_a_handoff_and_a_wake(
    database: Database, placeholder: str
) -> None:
    values = [value for _, value in VALUES]
    expected = tuple(getattr(value, "obj", value) for value in values)
    columns = ", ".join(f"c{index} {name}" for index, (name, _) in enumerate(VALUES))
    insert = f"INSERT INTO kinds VALUES ({', '.join([placeholder] * len(values))})"
    with psycopg.connect(database.uri, autocommit=True) as connection:
        connection.execute(f"CREATE TABLE kinds ({columns})")
        connection.execute(insert, values)
        database.move_writer()
        connection.execute(insert, [None] * len(values))
    database.stop_writer()
    with psycopg.connect(database.uri) as connection:
        for binary in (False, True):
            rows = connection.execute("SELECT * FROM kinds", binary=binary).fetchall()
            assert rows == [expected, (None,) * len(values)]
        for index, value in enumerate(values):
            cast = "::jsonb" if isinstance(value, Json) else ""
            query = f"SELECT count(*) FROM kinds WHERE c{index}{cast} = {placeholder}{cast}"
            assert connection.execute(query, [value]).fetchone() == (1,), value


def test_expressions_and_array_parameters_are_typed(connection: Connection) -> None:
    connection.cursor().executemany("INSERT INTO items (n) VALUES (%s)", [[1], [2], [4]])
    query = "SELECT count(*), sum(n), avg(n), max(n) > 1, %s, %s FROM items WHERE n = ANY(%s)"
    row = connection.execute(query, ["007", 2.5, [1, 2, 3]]).fetchone()
    assert row == (2, 3, 1.5, True, "007", 2.5)
    assert connection.execute("SELECT %s, %s", ["7", "2.50"]).fetchone() == ("7", "2.50")


def test_untyped_parameter_keeps_its_meaning_once_prepared(connection: Connection) -> None:
    query = "SELECT json_extract('[9]', '$[0]') > %s"
    for prepare in (False, True, True):
        assert connection.execute(query, ["7"], prepare=prepare).fetchone() == (True,)


def test_pipeline_is_atomic_up_to_its_sync(database: Database, connection: Connection) -> None:
    def insert_items(*values: int) -> None:
        with connection.pipeline():
            for n in values:
                connection.execute("INSERT INTO items (n) VALUES (%s)", [n])

    connection.autocommit = True
    insert_items(*range(2000))
    database.move_writer()
    with pytest.raises(errors.UniqueViolation):
        insert_items(-1, -2, 0)
    assert list_items(connection) == list(range(2000))


def test_failed_transaction_accepts_only_a_rollback(connection: Connection) -> None:
    connection.execute("INSERT INTO items (n) VALUES (1)")
    with pytest.raises(errors.UniqueViolation):
        connection.execute("INSERT INTO items (n) VALUES (1)")
    assert connection.info.transaction_status == TransactionStatus.INERROR
    with pytest.raises(errors.InFailedSqlTransaction):
        connection.execute("INSERT INTO items (n) VALUES (2)")
    assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
    assert list_items(connection) == []


def test_savepoints_survive_a_handoff(database: Database, connection: Connection) -> None:
    with connection.transaction():
        connection.execute("INSERT INTO items (n) VALUES (1)")
        database.move_writer()
        with pytest.raises(errors.UniqueViolation), connection.transaction():
            connection.execute("INSERT INTO items (n) VALUES (2), (1)")
        with connection.transaction():
            connection.execute("INSERT INTO items (n) VALUES (3)")
    assert list_items(connection) == [1, 3]


def test_write_after_a_stale_read_is_a_serialization_failure(
    database: Database, connection: Connection
) -> None:
    assert list_items(connection) == []
    with psycopg.connect(database.uri) as other:
        other.execute("INSERT INTO items (n) VALUES (1)")
    with pytest.raises(errors.SerializationFailure):
        connection.execute("INSERT INTO items (n) VALUES (2)")
    with pytest.raises(errors.SerializationFailure):
        connection.commit()


def test_read_only_setting_is_enforced(connection: Connection) -> None:
    connection.read_only = True
    connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
    with pytest.raises(errors.ReadOnlySqlTransaction):
        connection.execute("INSERT INTO items (n) VALUES (1)")


def test_cancel_and_timeouts_work_after_a_handoff(
    database: Database, connection: Connection
) -> None:
    connection.autocommit = True
    connection.execute("SET statement_timeout = '50ms'")
    database.move_writer()
    with pytest.raises(errors.QueryCanceled, match="statement timeout"):
        connection.execute(ENDLESS_QUERY.format("count(*)"))
    connection.execute("RESET statement_timeout")

    with ThreadPoolExecutor() as executor:
        query = executor.submit(connection.execute, ENDLESS_QUERY.format("count(*)"))
        while not query.done():
            connection.cancel_safe()
    with pytest.raises(errors.QueryCanceled, match="user request"):
        query.result()
    assert list_items(connection) == []


def test_lock_timeout_ends_a_wait_for_the_write_lock(
    database: Database, connection: Connection
) -> None:
    connection.execute("SELECT * FROM items FOR UPDATE")
    with psycopg.connect(database.uri, autocommit=True) as other:
        other.execute("SET lock_timeout = '50ms'")
        with pytest.raises(errors.LockNotAvailable):
            other.execute("INSERT INTO items (n) VALUES (1)")
        connection.commit()
        other.execute("INSERT INTO items (n) VALUES (1)")


@pytest.mark.parametrize("copy_format", ["text", "binary"])
def test_copy_round_trips(database: Database, connection: Connection, copy_format: str) -> None:
    types = ["int8", "text", "bytea"]
    rows = [(n, f"a\t{n}\n\\N", bytes([n % 256]) if n % 3 else None) for n in range(5000)]
    connection.execute("CREATE TABLE copied (n bigint, t text, b bytea)")
    with connection.cursor().copy(f"COPY copied FROM STDIN (FORMAT {copy_format})") as copy:
        copy.set_types(types)
        for row in rows:
            copy.write_row(row)
    connection.commit()
    database.move_writer()
    with connection.cursor().copy(f"COPY copied TO STDOUT (FORMAT {copy_format})") as copy:
        copy.set_types(types)
        assert list(copy.rows()) == rows


def test_failed_copy_stores_nothing(connection: Connection) -> None:
    def copy_items(last_line: str) -> None:
        with connection.cursor().copy("COPY items (n) FROM STDIN") as copy:
            copy.write("".join(f"{n}\n" for n in range(5000)) + last_line)

    connection.autocommit = True
    with pytest.raises(errors.UniqueViolation):
        copy_items("0\n")
    with pytest.raises(errors.InvalidTextRepresentation):
        copy_items("abc\n")
    assert list_items(connection) == []


def test_abandoned_stream_is_canceled(connection: Connection) -> None:
    connection.autocommit = True
    stream = connection.cursor().stream(ENDLESS_QUERY.format("n"))
    assert [next(stream) for _ in range(10_000)][-1] == (10_000,)
    stream.close()
    assert list_items(connection) == []


@pytest.mark.parametrize("binary", [False, True])
def test_named_cursor_fetches_in_batches(connection: Connection, binary: bool) -> None:
    with connection.cursor("numbers", binary=binary) as cursor:
        cursor.execute("SELECT n FROM generate_series(1, %s) AS g(n)", [250])
        assert cursor.description[0].name == "n"
        assert cursor.fetchmany(2) == [(1,), (2,)]
        cursor.scroll(7)
        assert [n for (n,) in cursor] == list(range(10, 251))
        assert cursor.fetchall() == []
        with pytest.raises(errors.FeatureNotSupported, match="FORWARD"):
            cursor.scroll(-1)


def test_pool_loses_no_update_through_handoffs_and_replacements(database: Database) -> None:
    def increment_counter(pool: ConnectionPool) -> int:
        commit_count = 0
        while not is_stopping.is_set():
            with pool.connection() as connection:
                query = "SELECT n FROM counter WHERE id = %s FOR UPDATE"
                (n,) = connection.execute(query, [1]).fetchone()
                connection.execute("UPDATE counter SET n = %s", [n + 1])
            commit_count += 1
        return commit_count

    is_stopping = threading.Event()
    with ConnectionPool(database.uri, open=True) as pool, ThreadPoolExecutor(8) as executor:
        with pool.connection() as connection:
            connection.execute("CREATE TABLE counter AS SELECT 1 AS id, 0 AS n")
        workers = [executor.submit(increment_counter, pool) for _ in range(8)]
        try:
            for _ in range(5):
                database.move_writer()
                replace_gateway()
        finally:
            is_stopping.set()
        commit_count = sum(worker.result() for worker in workers)
        assert pool.get_stats()["connections_num"] == pool.max_size
    database.stop_writer()
    with psycopg.connect(database.uri) as connection:
        assert connection.execute("SELECT n FROM counter").fetchone() == (commit_count,)


def test_portal_outside_a_block_sees_no_later_commit(
    database: Database, connection: Connection
) -> None:
    with (
        psycopg.connect(database.uri, sslmode="disable") as reader,
        socket.socket(fileno=socket.dup(reader.fileno())) as raw_socket,
    ):
        raw_socket.settimeout(60)

        def send_messages(messages: list[tuple[bytes, bytes]], reply_end: bytes) -> bytes:
            for tag, body in messages:
                raw_socket.sendall(tag + (len(body) + 4).to_bytes(4, "big") + body)
            reply = b""
            while not reply.endswith(reply_end):
                if not (data := raw_socket.recv(4096)):
                    raise ConnectionError(reply)
                reply += data
            return reply

        parse = (b"P", b"\0SELECT n FROM items\0\0\0")
        send_messages([parse, (b"B", bytes(8)), (b"H", b"")], b"2\0\0\0\4")
        connection.execute("INSERT INTO items (n) VALUES (1)")
        connection.commit()
        assert b"SELECT 0" in send_messages([(b"E", bytes(5)), (b"S", b"")], b"Z\0\0\0\5I")


def test_idle_listener_gets_a_notification_after_a_pipeline(database: Database) -> None:
    """psycopg sends a Flush after the Sync of a pipeline."""
    with (
        psycopg.connect(database.uri, autocommit=True) as listener,
        psycopg.connect(database.uri, autocommit=True) as sender,
    ):
        listener.execute("LISTEN jobs")
        with listener.pipeline():
            listener.execute("SELECT 1")
        sender.execute("NOTIFY jobs, 'first'")
        assert [it.payload for it in listener.notifies(timeout=30, stop_after=1)] == ["first"]
