"""What a restore still gets wrong."""

import json

import pytest
from driver.processes import RunError
from expected import bug, known_issue
from oracle import postgres_session
from test_definitions_across_releases import change_program


@known_issue("A dump by 0.4.0 is refused if a view reads a function that returns that view's rows")
def test_an_old_dump_of_a_view_in_a_circle(start_cluster, baton, tmp_path):
    def dump(kind, folder):
        source = start_cluster(replicas=0, program="baton-0.4.0")
        source.psql(f"""CREATE VIEW report AS SELECT 1::{kind} n;
            CREATE FUNCTION f() RETURNS SETOF report LANGUAGE sql AS 'SELECT 2';
            CREATE OR REPLACE VIEW report AS SELECT n FROM f()""")
        source.run(source.program, "dump", "-f", folder)
        return json.loads((folder / "manifest.json").read_text())["contents"]["definitions"]

    assert dump("int", tmp_path / "dump") == dump("numeric", tmp_path / "other")
    target = start_cluster(replicas=0)
    done = baton("restore", "-f", tmp_path / "dump", env=target.environment())
    target.run(target.program, "restore", "-f", tmp_path / "dump", "-T", "report")
    with bug():
        assert done.returncode == 0, done.stderr


@known_issue("A restore stops if a generated column names an index that its rows no longer fit")
def test_a_named_index_with_misfits_is_restored(standalone, start_cluster, baton, tmp_path):
    standalone.psql("""CREATE TABLE t AS SELECT 1 AS n FROM generate_series(1, 2);
        BEGIN; SET LOCAL baton.as_stored = on; CREATE UNIQUE INDEX i ON t (n); COMMIT;
        CREATE TABLE u (r regclass, g bool GENERATED ALWAYS AS (r = 'i'::regclass) STORED)""")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    done = baton("restore", "-f", tmp_path / "dump", env=start_cluster(replicas=0).environment())
    with bug():
        assert done.returncode == 0, done.stderr


@known_issue("`pg_dump`'s script fails on a `regproc` or composite literal in which 0.4.0 stored a "
             "name without its schema")
def test_pg_dump_carries_an_old_regproc_literal(start_cluster, build):
    node = start_cluster(replicas=0, program="baton-0.4.0")
    node.psql("""CREATE FUNCTION handle() RETURNS int LANGUAGE sql AS 'SELECT 1';
                 CREATE TABLE job (handler regproc DEFAULT 'handle')""")
    change_program(node, build / "baton")
    script, target = node.run("pg_dump"), start_cluster(replicas=0)
    with bug(RunError):
        target.psql(script)


@pytest.mark.parametrize("table", [
    "AS SELECT " + ", ".join(f"'eleven byte' AS c{n}" for n in range(670)),
    "(k text PRIMARY KEY); INSERT INTO t VALUES (repeat('a', 3000))"], ids=["row", "key"])
@known_issue("A dump of PostgreSQL passes a row or key that is too long for Baton, and its restore "
             "then stops")
def test_a_dump_of_postgresql_passes_only_what_fits(standalone, baton, tmp_path, table):
    with postgres_session() as source:
        source.execute(f"CREATE TABLE t {table}")
        dumped = baton("dump", "-d", source.info.dsn, "-f", tmp_path / "dump")
    done = baton("restore", "-f", tmp_path / "dump", env=standalone.environment())
    with bug():
        assert dumped.returncode != 0 or done.returncode == 0, done.stderr
