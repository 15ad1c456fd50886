"""The changelog's queries for damage, as printed, on a folder of 0.4.0."""

import re
import subprocess

from driver.processes import ROOT


def test_it_finds_a_forbidden_value_and_lends_no_rights(start_cluster, build):
    node = start_cluster(replicas=0, program="baton-0.4.0")
    node.psql("""
        CREATE DOMAIN positive AS int CHECK (VALUE > 0);
        CREATE TABLE whole (n positive) PARTITION BY LIST (n);
        CREATE TABLE part PARTITION OF whole DEFAULT; INSERT INTO part VALUES (-1);
        CREATE ROLE dev; GRANT CREATE ON SCHEMA public TO dev; SET ROLE dev;
        CREATE FUNCTION ok(int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
          IF current_user <> 'dev' THEN ALTER ROLE dev SUPERUSER; END IF; RETURN true; END $$;
        CREATE DOMAIN d AS int CHECK (ok(VALUE)); CREATE TABLE t (n d); INSERT INTO t VALUES (1)""")
    node.stop()
    node.program = build / "baton"
    node.start()
    query = re.search(r"What 0\.4\.0 may have damaged.*?```sql\n(.*?)```",
                      (ROOT / "CHANGELOG.md").read_text(), re.S)[1]
    warnings = []
    with node.connect() as session:
        session.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        session.execute(query)
    assert node.rows("SELECT rolname FROM pg_roles WHERE rolsuper") == [("baton",)]
    assert any(re.match(r"part\.n: .*positive_check", warning) for warning in warnings)


def test_it_names_a_column_with_a_zero_byte(start_cluster, build):
    node = start_cluster(replicas=0, program="baton-0.4.0")
    node.psql(r"""CREATE TABLE sound AS SELECT '\x00 \000 é' AS t;
                  CREATE TABLE inventory AS SELECT tablename::text FROM pg_tables""")
    node.stop()
    node.program = build / "baton"
    node.start()
    block = re.findall(r"```sql\n(.*?)```", (ROOT / "CHANGELOG.md").read_text(), re.S)[1]
    found = subprocess.check_output(["psql", "-XAt", "--set=ON_ERROR_STOP=1"], input=block,
                                    env=node.environment(), text=True)
    assert re.fullmatch(r"inventory\|tablename\|\d+\n", found)
