"""Generated values that an upgrade has kept survive a dump, and wait after the restore too."""

import pytest
from harness import wait_until
from oracle import postgres_session
from test_definitions_across_releases import change_program
from test_dumping_postgresql import conninfo
from test_generated_through_a_function import assert_waits, upgraded

FEE = "CREATE OR REPLACE FUNCTION fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * {}';"


@pytest.fixture
def dump(start_cluster, build, tmp_path):
    node, _ = upgraded(start_cluster, build, FEE.format(2) + """
        CREATE TABLE t (v int, derived int GENERATED ALWAYS AS (fee(v)) STORED,
          third numeric(10, 1) GENERATED ALWAYS AS (v / 3.0) STORED) PARTITION BY LIST (v);
        CREATE TABLE "it's" PARTITION OF t DEFAULT;
        INSERT INTO t VALUES (100); ALTER TABLE t ALTER third TYPE numeric(10, 4);""" +
                       FEE.format(3))
    node.run(node.program, "dump", "-f", tmp_path / "dump")
    return tmp_path / "dump"


def assert_restored(target):
    assert_waits(target, "SELECT derived FROM t")
    assert target.rows("SELECT v, third::text FROM t") == [(100, "33.3000")]
    target.psql("ALTER TABLE t ALTER derived DROP EXPRESSION")
    assert target.rows("SELECT derived FROM t") == [(200,)]


def test_they_are_restored_and_wait(dump, start_cluster, build):
    target = start_cluster(replicas=0)
    target.run(target.program, "restore", "-f", dump)
    assert_waits(target, "SELECT derived FROM t")
    change_program(target, build / "baton")
    assert_restored(target)


def test_a_cluster_that_may_go_back_is_raised_first(dump, start_cluster, build, baton):
    target = start_cluster(memory="64MB", program="baton-0.5.0")
    change_program(target, build / "baton")
    refused = baton("restore", "-f", dump, env=target.environment())
    assert refused.returncode == 1 and "needs cluster version 6" in refused.stderr
    wait_until(lambda: baton("raise-version", "--dir", target.folder).returncode == 0,
               "the version is raised")
    wait_until(lambda: baton("restore", "-f", dump, env=target.environment()).returncode == 0,
               "the restore ends")
    assert_restored(target)


def test_postgresql_which_would_compute_others_is_refused_them(dump, baton):
    with postgres_session() as postgres:
        refused = baton("restore", "-d", conninfo(postgres), "-f", dump)
        assert refused.returncode == 1 and "public.it's awaits its upgrade" in refused.stderr
        assert postgres.execute("SELECT to_regclass('t')").fetchall() == [(None,)]
