import sqlalchemy as sa
from alembic import op
from sqlalchemy.dialects.postgresql import JSONB

revision = "second"
down_revision = "first"


def upgrade() -> None:
    op.alter_column("projects", "name", type_=sa.Text)
    op.alter_column("projects", "budget", type_=sa.Numeric(10, 2), nullable=False)
    op.create_check_constraint("budget_not_negative", "projects", "budget >= 0")
    op.alter_column("tickets", "summary", new_column_name="title")
    op.alter_column("tickets", "priority", type_=sa.Integer, postgresql_using="priority::integer")
    op.alter_column("tickets", "priority", nullable=False, server_default="3")
    state = sa.Enum("open", "closed", name="state", native_enum=False, create_constraint=True)
    op.add_column("tickets", sa.Column("state", state, nullable=False, server_default="open"))
    op.add_column("tickets", sa.Column("details", JSONB, nullable=False, server_default="{}"))
    op.add_column("tickets", sa.Column("due_at", sa.DateTime(timezone=True)))
    op.create_index("ix_tickets_due_at", "tickets", ["due_at"])
    op.drop_constraint("tickets_project_id_fkey", "tickets")
    op.create_foreign_key(None, "tickets", "projects", ["project_id"], ["id"], ondelete="CASCADE")
    op.alter_column("projects", "budget", type_=sa.Numeric(12, 3))
