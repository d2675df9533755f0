"""Runs the statements of one transaction, and records them with their results."""

import contextlib
import json
import random
import time
from collections.abc import Iterator
from typing import Any

import psycopg
from record import DISCONNECTED, Request, Transaction, get_time
from schema import INSERT_LEDGER

Connection = psycopg.Connection[Any]


def record_error(request: Request, error: psycopg.Error) -> None:
    request.error = error.sqlstate or DISCONNECTED
    request.message = str(error)[:300]


def format_literal_sql(template: str, *parameters: int | str) -> str:
    """Inlines `parameters`, which contain no quotes."""
    return template % tuple(map(repr, parameters))


class Recorder:
    """Runs one transaction's statements, randomly with parameters or literals, and records them."""

    def __init__(self, connection: Connection, transaction: Transaction) -> None:
        self.connection = connection
        self.transaction = transaction
        self.is_open = False
        self.is_committing = False
        self.ends_session = False
        self.changed_setting: str | None = None

    @contextlib.contextmanager
    def time_request(self) -> Iterator[None]:
        start = get_time()
        try:
            yield
        finally:
            self.transaction.longest_wait = max(self.transaction.longest_wait, get_time() - start)
        if self.is_open:
            self.transaction.open_start = self.transaction.open_start or get_time()
            self.transaction.open_end = start

    def send(self, template: str, *parameters: int | str) -> psycopg.Cursor[Any]:
        with self.time_request():
            if random.random() < 0.5:
                return self.connection.execute(format_literal_sql(template, *parameters))
            return self.connection.execute(template, parameters, binary=random.random() < 0.3)

    def execute(self, template: str, *parameters: int | str) -> Any:  # noqa: ANN401
        """Returns the statement's rows, or else its row count."""
        index = len(self.transaction.statements)
        sql = format_literal_sql(template, *parameters)
        self.transaction.statements.append((sql, None))
        cursor = self.send(template, *parameters)
        result = cursor.fetchall() if cursor.description else cursor.rowcount
        self.transaction.statements[index] = (sql, json.dumps(result))
        self.pause_randomly()
        return result

    def record_rows(self, query: str, rows: list[Any]) -> None:
        """For a query that plain SQLite must run in another form than the client did."""
        self.transaction.statements.append((query, json.dumps(rows)))
        self.pause_randomly()

    def insert_ledger_row(self) -> None:
        self.execute(INSERT_LEDGER, self.transaction.id)

    def run_first_write(self) -> None:
        """Makes the later reads those of a transaction that has written."""
        self.execute("INSERT INTO first_writes VALUES (%s)", self.transaction.id)

    def roll_back_to(self, savepoint: str) -> None:
        """Turns the row locks since `savepoint` into read locks."""
        self.transaction.may_deadlock_on_read = True
        self.execute(f"ROLLBACK TO {savepoint}")

    def begin_transaction(self, begin: str = "BEGIN") -> None:
        self.send(begin)
        self.is_open = True

    def pause_randomly(self) -> None:
        """The rare long pause keeps the transaction open for a whole handoff."""
        if self.is_open and random.random() < 0.3:
            time.sleep(random.expovariate(300) if random.random() < 0.98 else random.random() / 2)

    def execute_failing(self, sql: str, expected_error: type[psycopg.Error]) -> None:
        """Records `sql` only if it succeeds, and then with a result that fails the replay."""
        with contextlib.suppress(expected_error):
            self.send(sql)
            self.transaction.statements.append((sql, f"no {expected_error.__name__}"))

    def fetch_rows(self, count: str) -> list[Any]:
        with self.time_request():
            return self.connection.execute(f"FETCH {count} FROM rows").fetchall()

    @contextlib.contextmanager
    def open_cursor(self, query: str) -> Iterator[None]:
        """Fetches some rows now and the rest afterwards. All must be as of the first fetch."""
        self.send(f"DECLARE rows CURSOR FOR {query}")
        rows = []
        for _ in range(random.randint(1, 2)):
            rows += self.fetch_rows("3")
            self.pause_randomly()
        index = len(self.transaction.statements)
        yield
        rows += self.fetch_rows("ALL")
        self.transaction.statements.insert(index, (query, json.dumps(rows)))

    def insert_order(self, account_id: int) -> int:
        """Records the generated id as an explicit one, so the replay fails if two orders get it."""
        values = "%s, replace(hex(zeroblob(%s)), '00', %s)"
        parameters = (account_id, random.choice([1, 10, 600]), self.transaction.id)
        insert = f"INSERT INTO orders (account_id, note) VALUES ({values}) RETURNING id"
        order_id: int = self.send(insert, *parameters).fetchall()[0][0]
        sql = format_literal_sql(f"INSERT INTO orders VALUES (%s, {values})", order_id, *parameters)
        self.transaction.statements.append((sql, "1"))
        return order_id

    def copy_rows(self, table: str, rows: list[tuple[int, str]]) -> None:
        """Records the statement first, since it may commit although its reply is lost."""
        sql = f"INSERT INTO {table} VALUES {', '.join(map(repr, rows))}"
        self.transaction.statements.append((sql, None))
        with self.time_request(), self.connection.cursor() as cursor:
            with cursor.copy(f"COPY {table} FROM STDIN") as copy:
                for row in rows:
                    copy.write_row(row)
            self.transaction.statements[-1] = (sql, str(cursor.rowcount))

    @contextlib.contextmanager
    def open_transaction(
        self, begin: str = "BEGIN", *, has_ledger: bool = True, rollback_probability: float = 0.03
    ) -> Iterator[None]:
        self.begin_transaction(begin)
        if has_ledger and random.random() < 0.25:
            self.run_first_write()
        yield
        if has_ledger:
            self.insert_ledger_row()
        if random.random() < rollback_probability:
            self.send("ROLLBACK")
            return
        self.is_committing = True
        self.send("COMMIT")

    def end_failed_transaction(self) -> None:
        """Carries on like a client that ignores errors. None of this may commit."""
        if self.is_open and not self.is_committing:
            with contextlib.suppress(psycopg.Error):
                self.connection.execute(INSERT_LEDGER, [self.transaction.id])
            with contextlib.suppress(psycopg.Error):
                self.connection.execute("COMMIT")
        with contextlib.suppress(psycopg.Error):
            self.connection.rollback()
