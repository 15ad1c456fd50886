"""Partitions come back attached, with right indexes, whatever their functions read."""

import psycopg
import pytest
from harness import wait_until
from psycopg import errors
from test_definitions_across_releases import change_program
from test_dump_fidelity import assert_same
from test_dump_misfits import INVALID, copy_of, refusal, restore
from test_restore_order import function

DIVIDES = "CREATE TABLE k AS SELECT 1 AS n;" + function("f(int) RETURNS int",
                                                        "SELECT $1 / (TABLE public.k)")
PARENTS = "SELECT inhrelid::regclass::text, inhparent::regclass::text FROM pg_inherits ORDER BY 1"
TWO_LEVELS = """CREATE TABLE t (n int) PARTITION BY LIST (n);
    CREATE TABLE half PARTITION OF t DEFAULT PARTITION BY LIST (n);
    CREATE TABLE t1 PARTITION OF half DEFAULT; CREATE TABLE t2 PARTITION OF t FOR VALUES IN (0);"""


def test_a_partition_with_misfits_is_attached(standalone, start_cluster, baton, tmp_path):
    standalone.psql(DIVIDES + TWO_LEVELS + """CREATE INDEX own ON t1 (f(n));
        CREATE INDEX ON t (f(n)); INSERT INTO t VALUES (1); UPDATE k SET n = 0""")
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    assert_same(standalone, target)
    assert target.rows(PARENTS) == standalone.rows(PARENTS)
    assert target.rows(INVALID) == [("own",)]
    assert_same(standalone, copy_of(target, start_cluster, baton, tmp_path / "again"))
    target.psql("UPDATE k SET n = 1")
    assert target.rows("SELECT n FROM t WHERE f(n) = 1") == [(1,)]
    target.psql("REINDEX TABLE t")
    assert target.rows(INVALID) == []


@pytest.mark.parametrize("divisor", [0, 5], ids=["raises", "differs"])
def test_rows_that_their_key_now_puts_elsewhere_stay(standalone, start_cluster, baton, tmp_path,
                                                     divisor):
    standalone.psql(DIVIDES + f"""CREATE TABLE p (a int) PARTITION BY LIST (f(a));
        CREATE TABLE rest PARTITION OF p DEFAULT; CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1);
        INSERT INTO p VALUES (1), (5); UPDATE k SET n = {divisor}""")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    assert "do not fit its bounds" in restore(baton, target, tmp_path / "dump")
    assert_same(standalone, target)


@pytest.mark.parametrize("index", ["UNIQUE INDEX ON t1", "INDEX ON t"])
def test_an_indexs_function_reads_a_partitioned_table(standalone, start_cluster, baton, tmp_path,
                                                      index):
    standalone.psql(function("f(int) RETURNS int", "SELECT $1") + TWO_LEVELS + """
        CREATE TABLE p (a int) PARTITION BY LIST (f(a)); CREATE TABLE p1 PARTITION OF p DEFAULT;
        INSERT INTO t SELECT generate_series(1, 3000); INSERT INTO p VALUES (2);"""
                    + function("key(int) RETURNS int", "SELECT $1 * (TABLE public.p)")
                    + f"CREATE {index} (key(n))")
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    assert target.rows("SELECT n FROM t1 WHERE key(n) = 14") == [(7,)]
    assert target.rows(PARENTS) == standalone.rows(PARENTS)


def test_a_partitions_index_is_named_after_its_function(standalone):
    standalone.psql(DIVIDES + TWO_LEVELS + "CREATE INDEX ON t (f(n))")
    assert ("t2_f_idx", "t_f_idx") in standalone.rows(PARENTS)


BY_DAY = function("day_of(timestamptz) RETURNS int", "SELECT extract(day FROM $1)::int") + """
    CREATE TABLE t (at timestamptz, n int) PARTITION BY LIST (day_of(at));
    CREATE TABLE first PARTITION OF t FOR VALUES IN (1);
    CREATE TABLE rest PARTITION OF t DEFAULT PARTITION BY LIST (n);
    CREATE TABLE leaf PARTITION OF rest DEFAULT;
    SET TimeZone = 'Asia/Tokyo'; INSERT INTO t VALUES ('2027-01-01 20:00+00', 1)"""
OF_FIRST_DAY = "SELECT n FROM t WHERE day_of(at) = 1"


def test_queries_find_a_row_that_its_key_now_puts_elsewhere(standalone, start_cluster, baton,
                                                            tmp_path):
    standalone.psql(BY_DAY)
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    target.stop()
    target.start()
    assert target.rows(OF_FIRST_DAY) == [(1,)]
    assert refusal(target, "REINDEX TABLE t") is errors.CheckViolation
    target.psql("UPDATE t SET at = at WHERE day_of(at) = (SELECT 1); REINDEX TABLE t")
    assert target.rows(OF_FIRST_DAY) == [(1,)]
    assert "leaf" not in str(target.rows(f"EXPLAIN {OF_FIRST_DAY}"))


@pytest.mark.parametrize("bounds", [
    "ALTER TABLE half ATTACH PARTITION strays FOR VALUES FROM (5) TO (10)",
    "ALTER TABLE half ATTACH PARTITION strays FOR VALUES FROM (0) TO (5); "
    "ALTER TABLE t DETACH PARTITION half; "
    "ALTER TABLE t ATTACH PARTITION half FOR VALUES FROM (5) TO (10)",
    "ALTER TABLE half ATTACH PARTITION strays DEFAULT; "
    "CREATE TABLE low PARTITION OF half FOR VALUES FROM (0) TO (2)"],
    ids=["own", "above", "default"])
def test_a_stray_rows_key_is_neither_missed_nor_doubled(standalone, start_cluster, baton, tmp_path,
                                                        bounds):
    standalone.psql("""CREATE TABLE t (n int PRIMARY KEY, note text) PARTITION BY RANGE (n);
        CREATE TABLE half PARTITION OF t FOR VALUES FROM (0) TO (10) PARTITION BY RANGE (n);
        CREATE TABLE high PARTITION OF t FOR VALUES FROM (10) TO (20); INSERT INTO t VALUES (11);
        CREATE TABLE strays (n int PRIMARY KEY, note text); INSERT INTO strays VALUES (1);
        SET baton.restoring = on; SET baton.as_stored = on;""" + bounds)
    for node in standalone, copy_of(standalone, start_cluster, baton, tmp_path / "dump"):
        assert node.rows("UPDATE t SET note = 'found' WHERE n = 1 RETURNING n") == [(1,)]
        with node.connect() as session, pytest.raises(psycopg.Error):
            session.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
        assert refusal(node, "INSERT INTO strays VALUES (7)") is errors.ObjectNotInPrerequisiteState
        node.psql("DELETE FROM t WHERE n = 1; REINDEX TABLE t; INSERT INTO t VALUES (12)")
        assert node.rows("SELECT n FROM t ORDER BY n") == [(11,), (12,)]


def test_stray_rows_come_in_order(standalone):
    standalone.psql("""CREATE TABLE t (n int) PARTITION BY RANGE (n);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10); INSERT INTO t VALUES (5);
        CREATE TABLE high AS SELECT 1 AS n; SET baton.restoring = on; SET baton.as_stored = on;
        ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (10) TO (20)""")
    assert standalone.rows("SELECT n FROM t ORDER BY n") == [(1,), (5,)]


def test_no_stray_row_is_kept_where_the_previous_release_may_serve(standalone, start_cluster, baton,
                                                                   build, tmp_path):
    standalone.psql(BY_DAY)
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(program="baton-0.5.0")
    change_program(target, build / "baton")
    refused = baton("restore", "-f", tmp_path / "dump", env=target.environment())
    assert refused.returncode == 1 and "Raise the cluster's version" in refused.stderr
    wait_until(lambda: baton("raise-version", "--dir", target.folder).returncode == 0,
               "the version is raised")
    wait_until(lambda: baton("restore", "-f", tmp_path / "dump",
                             env=target.environment()).returncode == 0, "the restore ends")
    assert target.rows(OF_FIRST_DAY) == [(1,)]
