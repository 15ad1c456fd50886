"""What the previous release has left in a database keeps no dump of it from being restored."""

import pytest
from test_dump_fidelity import assert_same
from test_dump_misfits import copy_of, refusal
from test_restore_order import function

LEFT_EMPTY = "SELECT oid FROM pg_class WHERE baton_upgrade_state(oid::regclass) = 'postponed'"


@pytest.mark.parametrize("rule", [
    "ALTER TABLE t ADD EXCLUDE USING gist (r WITH &&) WHERE (f() = 0)",
    "CREATE INDEX ON t USING gin ((ARRAY[lower(r) / f()]))"], ids=["exclusion", "gin"])
def test_an_index_that_cannot_set_a_row_aside_is_left_empty(standalone, start_cluster, baton,
                                                            tmp_path, rule):
    standalone.psql("CREATE TABLE k AS SELECT 1 AS n;" + function("f() RETURNS int", "TABLE k"))
    standalone.psql(f"""
        CREATE TABLE t (r int4range); {rule}; INSERT INTO t VALUES ('[1,5)'), ('[2,5)');
        UPDATE k SET n = 0""")
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    assert_same(standalone, target)
    assert len(target.rows(LEFT_EMPTY)) == 1
    if "EXCLUDE" in rule:
        refusal(target, "INSERT INTO t VALUES ('[3,5)')")
    target.psql("UPDATE k SET n = 1; REINDEX TABLE t")
    assert target.rows(LEFT_EMPTY) == []


def test_a_partition_that_lacks_its_not_null_is_attached(start_cluster, baton, tmp_path):
    old = start_cluster(replicas=0, program="baton-0.4.0")
    old.psql("""CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
        CREATE TABLE a PARTITION OF t DEFAULT; ALTER TABLE a ADD UNIQUE (id, n);
        ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, n);
        INSERT INTO a VALUES (1, NULL)""")
    assert copy_of(old, start_cluster, baton, tmp_path / "dump").rows("TABLE t") == [(1, None)]


def test_a_date_in_a_composite_is_read_in_the_restorers_order(start_cluster, baton, tmp_path,
                                                              monkeypatch):
    old = start_cluster(replicas=0, program="baton-0.4.0")
    monkeypatch.setenv("PGOPTIONS", "-c DateStyle=ISO,DMY")
    old.psql("CREATE TYPE c AS (d date); CREATE VIEW v AS SELECT '(31/12/2020)'::c")
    target = copy_of(old, start_cluster, baton, tmp_path / "dump")
    monkeypatch.delenv("PGOPTIONS")
    assert target.rows("SELECT c::text FROM v") == [("(2020-12-31)",)]
