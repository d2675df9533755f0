"""A ticket tracker's queries, transactions and reflection. The argument names this run's rows."""

import os
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import sqlalchemy as sa
from models import Project, Ticket, engine
from sqlalchemy import func, select
from sqlalchemy.dialects.postgresql import insert
from sqlalchemy.exc import IntegrityError
from sqlalchemy.orm import Session, joinedload, selectinload

LABEL = sys.argv[1]


def move_writer() -> None:
    subprocess.run(os.environ["HANDOFF_COMMAND"].split(), check=True, stdout=subprocess.DEVNULL)


def write_rows(session: Session) -> None:
    project = Project(name=LABEL, budget=Decimal("10.5"))
    project.tickets = [
        Ticket(
            title=f"Task {day}",
            due_at=datetime(2024, 5, day, tzinfo=UTC),
            details={"points": day, "author": {"name": LABEL}},
        )
        for day in range(1, 5)
    ]
    obsolete = Project(name="obsolete", budget=0, tickets=[Ticket(title="Obsolete")])
    session.add_all([project, obsolete])
    session.flush()
    move_writer()
    session.commit()
    print(project.id, [(ticket.id, ticket.state) for ticket in project.tickets])

    session.get_one(Project, 1, with_for_update=True).budget -= 1
    session.delete(obsolete)
    try:
        with session.begin_nested():
            project.budget = -1
    except IntegrityError as error:
        print(error.orig.sqlstate)
    move_writer()
    upsert = insert(Project).values(id=1, name="website", budget=5)
    upsert = upsert.on_conflict_do_update(
        index_elements=["id"], set_={"budget": Project.budget + upsert.excluded.budget}
    )
    print(session.scalar(upsert.returning(Project.budget)))
    closing = sa.update(Ticket).where(Ticket.title.endswith("2")).values(state="closed")
    print(sorted(session.scalars(closing.returning(Ticket.id))))
    session.commit()


def run_queries(session: Session) -> None:
    tickets = select(Ticket.__table__).order_by(Ticket.id)
    counts = select(Ticket.project_id, func.count()).group_by(Ticket.project_id).cte()
    for query in [
        tickets.where(Ticket.title.ilike("%task%"), Ticket.state.in_(["open"])).offset(1).limit(2),
        tickets.where(Ticket.details["points"].as_integer() > 2, Ticket.due_at < func.now()),
        tickets.where(Ticket.details["author", "name"].astext == LABEL),
        tickets.where(Ticket.details.contains({"points": 1})),
        tickets.add_columns(Ticket.due_at + timedelta(hours=36)),
        tickets.where(Ticket.project.has(name="website")),
        tickets.add_columns(func.rank().over(order_by=Ticket.due_at.desc())),
        select(Project.name, counts).join(counts).order_by(Project.id),
        select(func.avg(Ticket.priority), func.max(sa.extract("day", Ticket.due_at))),
    ]:
        print(session.execute(query).all())
    for load in [joinedload, selectinload]:
        query = select(Project).options(load(Project.tickets)).order_by(Project.id).limit(5)
        for project in session.scalars(query).unique():
            print(project.name, project.budget, [ticket.title for ticket in project.tickets])
        session.expunge_all()


def reflect_tables() -> None:
    inspector = sa.inspect(engine)
    for name in sorted(inspector.get_table_names()):
        print(name, inspector.get_columns(name), inspector.get_pk_constraint(name))
        print(inspector.get_foreign_keys(name), inspector.get_unique_constraints(name))
        print(inspector.get_indexes(name))


with Session(engine) as session:
    write_rows(session)
    run_queries(session)
reflect_tables()
