"""Generates each migration from the difference between a model and the database, and runs it."""

from pathlib import Path

import sqlalchemy as sa
from alembic import command
from alembic.autogenerate import compare_metadata
from alembic.config import Config
from alembic.migration import MigrationContext

URL = "postgresql+psycopg2://"


def model(changed):
    tables = sa.MetaData()
    sa.Table("accounts", tables, sa.Column("id", sa.Integer, primary_key=True),
             sa.Column("name", sa.String(40), nullable=False, unique=True, comment="As printed"))
    sa.Table("payments", tables, sa.Column("id", sa.BigInteger, primary_key=True),
             sa.Column("account", sa.ForeignKey("accounts.id", ondelete="CASCADE")),
             sa.Column("state", sa.Enum("new", "paid", name="state"), server_default="new",
                       index=changed),
             *([sa.Column("amount", sa.Numeric(18, 2))] if changed else []))
    return tables


config = Config("alembic.ini")
command.init(config, "revisions")
config = Config("alembic.ini")
config.set_main_option("sqlalchemy.url", URL)
script = Path("revisions/env.py")
script.write_text(script.read_text().replace("target_metadata = None",
                                             "target_metadata = config.attributes['model']"))
for changed in (False, True):
    config.attributes["model"] = model(changed)
    command.revision(config, autogenerate=True)
    command.upgrade(config, "head")

with sa.create_engine(URL).begin() as connection:
    assert compare_metadata(MigrationContext.configure(connection), model(True)) == []
    found = sa.MetaData()
    found.reflect(connection)
    payments = found.tables["payments"]
    assert payments.c.state.type.enums == ["new", "paid"]
    connection.execute(found.tables["accounts"].insert().values(name="ann"))
    connection.execute(payments.insert().values(account=1, amount=2))
    assert connection.execute(sa.select(payments.c.state)).all() == [("new",)]
command.downgrade(config, "base")
