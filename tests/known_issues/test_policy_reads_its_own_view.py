"""A policy is planned even for those who bypass it, and an empty view fails the plan."""

import psycopg
from expected import bug, known_issue


@known_issue("After a restore, a table whose policy reads a materialized view of it cannot be read")
def test_the_restored_table_can_be_read(standalone, start_cluster, baton, tmp_path):
    rule = "team IN (SELECT team FROM teams)"
    standalone.psql(f"""CREATE TABLE member AS SELECT 1 AS team;
        CREATE MATERIALIZED VIEW teams AS SELECT DISTINCT team FROM member;
        ALTER TABLE member ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON member USING ({rule})""")
    target = start_cluster(replicas=0)
    baton("dump", "-f", tmp_path / "dump", env=standalone.environment(), check=True)
    baton("restore", "-f", tmp_path / "dump", env=target.environment(), check=True)
    with bug(psycopg.errors.ObjectNotInPrerequisiteState):
        assert target.rows("SELECT * FROM member") == [(1,)]
