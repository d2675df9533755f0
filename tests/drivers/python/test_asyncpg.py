"""asyncpg and its pool, with default settings. It prepares every query and uses binary formats."""

import asyncio
import datetime as dt
import decimal
import functools
import io
import uuid
from collections.abc import Awaitable, Callable

import asyncpg
import pytest
from asyncpg import Connection

from tenure_cli import Database

ENDLESS_QUERY = (
    "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT count(*) FROM r"
)
VALUES = [
    ("bigint", 2**63 - 1),
    ("double precision", float("-inf")),
    ("numeric", decimal.Decimal("-0.001")),
    ("text", "007"),
    ("bytea", b""),
    ("boolean", True),
    ("timestamp", dt.datetime.fromisoformat("2024-05-06 07:08:09")),
    ("timestamptz", dt.datetime.fromisoformat("2024-05-06 07:08:09.000001-08:00")),
    ("date", dt.date(1900, 2, 28)),
    ("time", dt.time(0, 0)),
    ("uuid", uuid.UUID(int=12345)),
    ("json", '{"a": 1}'),
    ("jsonb", "1.50"),
]


def run_with_connection(
    test: Callable[[Database, Connection], Awaitable[None]],
) -> Callable[[Database], None]:
    """Turns a coroutine into a test, with a connection to a database that has `items`."""

    async def run_test(database: Database) -> None:
        connection = await asyncpg.connect(database.uri)
        await connection.execute("CREATE TABLE items (id serial PRIMARY KEY, n integer UNIQUE)")
        await test(database, connection)
        await connection.close()

    @functools.wraps(test, assigned=["__name__"])
    def run_event_loop(database: Database) -> None:
        asyncio.run(run_test(database))

    del run_event_loop.__wrapped__
    return run_event_loop


@run_with_connection
async def test_values_round_trip_through_a_handoff_and_a_wake(
    database: Database, connection: Connection
) -> None:
    values = tuple(value for _, value in VALUES)
    columns = ", ".join(f"c{index} {name}" for index, (name, _) in enumerate(VALUES))
    placeholders = ", ".join(f"${index + 1}" for index in range(len(values)))
    await connection.execute(f"CREATE TABLE kinds ({columns})")
    insert = await connection.prepare(f"INSERT INTO kinds VALUES ({placeholders}) RETURNING *")
    database.move_writer()
    assert tuple(await insert.fetchrow(*values)) == values
    assert await connection.copy_records_to_table("kinds", records=[values]) == "COPY 1"
    await connection.close()
    database.stop_writer()
    connection = await asyncpg.connect(database.uri)
    assert [tuple(row) for row in await connection.fetch("SELECT * FROM kinds")] == [values] * 2
    await connection.close()


@run_with_connection
async def test_parameter_types_are_inferred(_: Database, connection: Connection) -> None:
    query = "SELECT $2::text, n + $1, $3::int FROM items WHERE id = ANY($4) LIMIT $5 OFFSET $6"
    statement = await connection.prepare(query)
    types = [parameter.name for parameter in statement.get_parameters()]
    assert types == ["int4", "text", "int4", "int4[]", "int8", "int8"]
    await connection.executemany("INSERT INTO items (n) VALUES ($1)", [(10,), (20,)])
    assert tuple(await statement.fetchrow(1, "a", 3, [1, 2], 1, 1)) == ("a", 21, 3)
    query = "SELECT count(*) FROM items WHERE id::text = ANY($1::text[])"
    assert await connection.fetchval(query, ["2", "x"]) == 1


@run_with_connection
async def test_client_side_type_error_leaves_the_session_usable(
    database: Database, connection: Connection
) -> None:
    with pytest.raises(asyncpg.DataError):
        await connection.execute("INSERT INTO items (n) VALUES ($1)", "abc")
    database.move_writer()
    assert await connection.execute("INSERT INTO items (n) VALUES (1)") == "INSERT 0 1"


@run_with_connection
async def test_executemany_is_atomic(_: Database, connection: Connection) -> None:
    rows = [(n,) for n in [*range(20_000), 0]]
    with pytest.raises(asyncpg.UniqueViolationError):
        await connection.executemany("INSERT INTO items (n) VALUES ($1)", rows)
    assert await connection.fetchval("SELECT count(*) FROM items") == 0


@run_with_connection
async def test_row_limit_does_not_truncate_a_write(_: Database, connection: Connection) -> None:
    assert await connection.fetchval("INSERT INTO items (n) VALUES (1), (2), (3) RETURNING n") == 1
    async with connection.transaction():
        assert await connection.fetchval("UPDATE items SET n = -n RETURNING n") == -1
        # Each of these leaves the unnamed portal suspended.
        for _ in range(300):
            assert await connection.fetchval("SELECT n FROM items ORDER BY id") == -1
        await connection.execute("ALTER TABLE items RENAME TO renamed")
    assert await connection.fetchval("SELECT sum(n) FROM renamed") == -6


@run_with_connection
async def test_cursor_keeps_its_snapshot_through_a_handoff(
    database: Database, connection: Connection
) -> None:
    await connection.execute("INSERT INTO items (n) SELECT n FROM generate_series(1, 500) AS g(n)")
    async with connection.transaction():
        cursor = await connection.cursor("SELECT n FROM items WHERE n > $1 ORDER BY n", 0)
        assert (await cursor.fetchrow())["n"] == 1
        database.move_writer()
        # The cursor must not see the rows that its own transaction adds.
        async for row in connection.cursor("SELECT n FROM items ORDER BY n"):
            await connection.execute("INSERT INTO items (n) VALUES ($1)", row["n"] + 500)
        assert await cursor.forward(9) == 9
        assert [row["n"] for row in await cursor.fetch(1000)] == list(range(11, 501))
    assert await connection.fetchval("SELECT count(*) FROM items") == 1000


@run_with_connection
async def test_cached_statement_is_prepared_again_after_ddl(
    database: Database, connection: Connection
) -> None:
    await connection.execute("INSERT INTO items (n) VALUES (5)")
    statement = await connection.prepare("SELECT * FROM items")
    assert tuple(await connection.fetchrow("SELECT * FROM items")) == (1, 5)
    await connection.execute("ALTER TABLE items ADD COLUMN label text DEFAULT 'new'")
    database.move_writer()
    assert tuple(await connection.fetchrow("SELECT * FROM items")) == (1, 5, "new")
    with pytest.raises(asyncpg.InvalidCachedStatementError):
        await statement.fetch()


@run_with_connection
async def test_nested_transaction_rolls_back_alone(_: Database, connection: Connection) -> None:
    async with connection.transaction(isolation="serializable"):
        await connection.execute("INSERT INTO items (n) VALUES ($1)", 1)
        with pytest.raises(asyncpg.UniqueViolationError):
            async with connection.transaction(isolation="serializable"):
                await connection.execute("INSERT INTO items (n) VALUES (2), ($1)", 1)
    assert await connection.fetchval("SELECT sum(n) FROM items") == 1


@run_with_connection
async def test_client_timeout_cancels_the_query(database: Database, connection: Connection) -> None:
    database.move_writer()
    with pytest.raises(TimeoutError):
        await connection.fetchval(ENDLESS_QUERY, timeout=0.5)
    assert await connection.fetchval("SELECT 1") == 1


@run_with_connection
async def test_csv_copy_round_trips(_: Database, connection: Connection) -> None:
    data = b"id,n\n1,10\n2,\n"
    await connection.copy_to_table("items", source=io.BytesIO(data), format="csv", header=True)
    output = io.BytesIO()
    query = "SELECT * FROM items WHERE id > $1"
    await connection.copy_from_query(query, 0, output=output, format="csv", header=True)
    assert output.getvalue() == data


@run_with_connection
async def test_json_codec_can_be_registered(_: Database, connection: Connection) -> None:
    await connection.set_type_codec("jsonb", encoder=repr, decoder=int, schema="pg_catalog")
    assert await connection.fetchval("SELECT $1::jsonb", 5) == 5


@run_with_connection
async def test_pool_loses_no_update_through_handoffs(
    database: Database, connection: Connection
) -> None:
    async def increment_counter(pool: asyncpg.Pool) -> int:
        commit_count = 0
        while not is_stopping:
            async with pool.acquire() as pooled, pooled.transaction():
                n = await pooled.fetchval("SELECT n FROM items WHERE id = $1 FOR UPDATE", 1)
                await pooled.execute("UPDATE items SET n = $1", n + 1)
            commit_count += 1
        return commit_count

    is_stopping = False
    await connection.execute("INSERT INTO items (n) VALUES (0)")
    async with asyncpg.create_pool(database.uri) as pool:
        workers = asyncio.gather(*(increment_counter(pool) for _ in range(20)))
        try:
            for _ in range(5):
                await asyncio.to_thread(database.move_writer)
        finally:
            is_stopping = True
        commit_count = sum(await workers)
    assert await connection.fetchval("SELECT n FROM items") == commit_count
