"""Rows that are made ahead of their reader."""

import psycopg
from expected import bug, known_issue


@known_issue("DROP CASCADE gets 54001 for a chain of more than about 150 views")
def test_a_drop_follows_a_long_chain(standalone):
    standalone.psql("CREATE TABLE v0 (a int);" + "".join(
        f"CREATE VIEW v{n} AS SELECT 1 AS a;" for n in range(1, 201)) + "".join(
        f"CREATE OR REPLACE VIEW v{n} AS TABLE v{n - 1};" for n in range(200, 0, -1)))
    with standalone.connect() as session, bug(psycopg.errors.StatementTooComplex):
        session.execute("DROP TABLE v0 CASCADE")
