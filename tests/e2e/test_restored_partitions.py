"""Partitions come back attached, with right indexes, whatever their functions read."""

import pytest
from test_dump_fidelity import assert_same
from test_dump_misfits import INVALID, copy_of, restore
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
