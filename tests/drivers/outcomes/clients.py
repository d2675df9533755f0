"""Runs the case that the argument names. `outcomes.rs` describes the dialog."""

import contextlib
import os
import sys

import psycopg

URI = os.environ["DATABASE_URL"]
INSERT = "INSERT INTO orders VALUES (1)"
SELECT = "SELECT * FROM generate_series(1, 1000)"


def wait_for_fault() -> None:
    input("ready\n")


def configure_django() -> None:
    import django
    from django.conf import settings

    options = psycopg.conninfo.conninfo_to_dict(URI)
    database = {"ENGINE": "django.db.backends.postgresql", "NAME": options.pop("dbname")}
    settings.configure(DATABASES={"default": {**database, "OPTIONS": options}})
    django.setup()


def run_django_cursor() -> None:
    configure_django()
    from django.db import DatabaseError, connection, transaction

    with transaction.atomic():
        connection.cursor().execute(INSERT)
        # `iterator()` closes this cursor in a generator's finalizer, which cannot raise.
        with contextlib.suppress(DatabaseError), connection.chunked_cursor() as cursor:
            cursor.execute(SELECT)
            cursor.fetchmany(10)
            wait_for_fault()


def run_django_savepoint() -> None:
    configure_django()
    from django.db import DatabaseError, connection, transaction

    with transaction.atomic():
        connection.cursor().execute(INSERT)
        with contextlib.suppress(DatabaseError), transaction.atomic():
            wait_for_fault()
            connection.cursor().execute(SELECT)


def run_psycopg_savepoint() -> None:
    with psycopg.connect(URI) as connection:
        connection.execute(INSERT)
        with contextlib.suppress(ValueError), connection.transaction():
            wait_for_fault()
            raise ValueError("the application abandons an optional step")


def run_sqlalchemy_cursor() -> None:
    import sqlalchemy

    engine = sqlalchemy.create_engine(URI.replace("postgresql:", "postgresql+psycopg:"))
    with engine.begin() as connection:
        connection.exec_driver_sql(INSERT)
        with connection.execute(sqlalchemy.text(SELECT).execution_options(yield_per=10)) as result:
            result.fetchone()
            wait_for_fault()


def run_sqlalchemy_savepoint() -> None:
    import sqlalchemy

    engine = sqlalchemy.create_engine(URI.replace("postgresql:", "postgresql+psycopg:"))
    with engine.begin() as connection:
        connection.exec_driver_sql(INSERT)
        with connection.begin_nested():
            wait_for_fault()
            connection.exec_driver_sql(SELECT)


try:
    globals()[f"run_{sys.argv[1]}"]()
    print("committed")
except Exception as error:  # noqa: BLE001
    print(getattr(error.__cause__ or error, "sqlstate", repr(error)))
