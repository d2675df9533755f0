import os
from datetime import datetime
from decimal import Decimal
from typing import Any

import sqlalchemy as sa
from sqlalchemy.dialects.postgresql import JSONB
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column, relationship

engine = sa.create_engine(sa.make_url(os.environ["DATABASE_URL"]).set(drivername="postgresql"))


class Base(DeclarativeBase):
    pass


class Project(Base):
    __tablename__ = "projects"
    __table_args__ = (sa.CheckConstraint("budget >= 0", name="budget_not_negative"),)

    id: Mapped[int] = mapped_column(primary_key=True)
    name: Mapped[str] = mapped_column(sa.Text, unique=True)
    budget: Mapped[Decimal] = mapped_column(sa.Numeric(12, 3))
    tickets: Mapped[list["Ticket"]] = relationship(
        back_populates="project", order_by="Ticket.id", passive_deletes="all"
    )


class Ticket(Base):
    __tablename__ = "tickets"

    id: Mapped[int] = mapped_column(sa.BigInteger, sa.Identity(start=1000), primary_key=True)
    project_id: Mapped[int] = mapped_column(sa.ForeignKey("projects.id", ondelete="CASCADE"))
    title: Mapped[str] = mapped_column(sa.String(100))
    priority: Mapped[int] = mapped_column(server_default="3")
    state: Mapped[str] = mapped_column(
        sa.Enum("open", "closed", name="state", native_enum=False, create_constraint=True),
        server_default="open",
    )
    details: Mapped[dict[str, Any]] = mapped_column(JSONB, server_default="{}")
    due_at: Mapped[datetime | None] = mapped_column(sa.DateTime(timezone=True), index=True)
    project: Mapped[Project] = relationship(back_populates="tickets")
