"""SQLAlchemy's ORM over psycopg, which adds casts to parameters and reads the catalog."""

import asyncio
import datetime as dt
import uuid

import asyncpg
import pytest
from sqlalchemy import JSON, ForeignKey, MetaData, String, create_engine, func, inspect, select
from sqlalchemy.engine import make_url
from sqlalchemy.event import listen
from sqlalchemy.exc import IntegrityError
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, relationship

from tenure_cli import Database


class Base(DeclarativeBase):
    pass


class Author(Base):
    __tablename__ = "authors"
    id: Mapped[int] = mapped_column(primary_key=True)
    name: Mapped[str] = mapped_column(String(40), unique=True)
    token: Mapped[uuid.UUID] = mapped_column(default=uuid.uuid4)
    created_at: Mapped[dt.datetime] = mapped_column(server_default=func.now())
    books: Mapped[list["Book"]] = relationship()


class Book(Base):
    __tablename__ = "books"
    id: Mapped[int] = mapped_column(primary_key=True)
    author_id: Mapped[int] = mapped_column(ForeignKey("authors.id"), index=True)
    details: Mapped[dict[str, int]] = mapped_column(JSON)


def test_models_survive_a_handoff_and_a_wake(database: Database) -> None:
    engine = create_engine(database.uri.replace("postgresql:", "postgresql+psycopg:"))
    Base.metadata.create_all(engine)
    with Session(engine) as session, session.begin():
        for name in ("Ada", "007"):
            session.add(Author(name=name, books=[Book(details={"pages": n}) for n in (1, 2)]))
    database.move_writer()
    with Session(engine) as session:
        session.add(Author(name="Ada"))
        with pytest.raises(IntegrityError):
            session.commit()
    engine.dispose()
    database.stop_writer()

    Base.metadata.create_all(engine)
    assert sorted(inspect(engine).get_table_names()) == ["authors", "books"]
    with Session(engine) as session:
        query = select(Author).where(Author.name.in_(["007"])).limit(1).with_for_update()
        author = session.scalars(query).one()
        assert [book.details for book in author.books] == [{"pages": 1}, {"pages": 2}]
        assert isinstance(author.token, uuid.UUID)
        assert isinstance(author.created_at, dt.datetime)
    Base.metadata.drop_all(engine)
    assert inspect(engine).get_table_names() == []
    engine.dispose()


def test_reflects_columns_keys_and_indexes(database: Database) -> None:
    engine = create_engine(database.uri.replace("postgresql:", "postgresql+psycopg:"))
    with engine.begin() as connection:
        for statement in (
            "CREATE TABLE parent (id serial PRIMARY KEY, code text NOT NULL UNIQUE)",
            "CREATE TABLE child (a int, b text, parent_id int, PRIMARY KEY (b, a))",
            "ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES parent ON DELETE CASCADE",
            "CREATE INDEX by_parent ON child (parent_id, b DESC)",
            "CREATE INDEX by_text ON child (lower(b)) WHERE a > 1",
        ):
            connection.exec_driver_sql(statement)
    inspector = inspect(engine)
    columns = inspector.get_columns("parent")
    assert [(it["name"], it["nullable"]) for it in columns] == [("id", False), ("code", False)]
    assert inspector.get_pk_constraint("child")["constrained_columns"] == ["b", "a"]
    assert [it["column_names"] for it in inspector.get_unique_constraints("parent")] == [["code"]]
    [key] = inspector.get_foreign_keys("child")
    assert (key["referred_columns"], key["options"]) == (["id"], {"ondelete": "CASCADE"})
    by_parent, by_text = inspector.get_indexes("child")
    assert by_parent["column_names"] == ["parent_id", "b"]
    assert by_parent["column_sorting"] == {"b": ("desc",)}
    assert by_text["expressions"] == ["lower(b)"]
    assert by_text["dialect_options"]["postgresql_where"] == "(a > 1)"

    metadata = MetaData()
    metadata.reflect(engine)
    with engine.begin() as connection:
        result = connection.execute(metadata.tables["parent"].insert().values(code="x"))
        assert result.inserted_primary_key == (1,)
    engine.dispose()


def test_reflection_through_asyncpg(database: Database) -> None:
    """Sends the reflection's queries as the asyncpg dialect compiles them, with typed values."""
    engine = create_engine(database.uri.replace("postgresql:", "postgresql+psycopg:"))
    Base.metadata.create_all(engine)
    calls = []
    listen(engine, "before_execute", lambda *arguments: calls.append(arguments))
    MetaData().reflect(engine)
    engine.dispose()
    dialect = make_url("postgresql+asyncpg://").get_dialect()(paramstyle="numeric_dollar")

    async def fetch_results() -> list[object]:
        connection = await asyncpg.connect(database.uri)
        rows: list[object] = []
        for _, query, _, parameters, _ in calls:
            state = query.compile(dialect=dialect).construct_expanded_state(parameters)
            rows += await connection.fetch(state.statement, *state.positional_parameters)
        await connection.close()
        return rows

    results = str(asyncio.run(fetch_results()))
    assert "authors_name_key" in results
    assert "ix_books_author_id" in results
