"""Definitions that the previous release took, and that a new statement may not have."""


def test_they_go_on_working_after_the_upgrade(start_cluster, build):
    node = start_cluster(replicas=0, program="baton-0.4.0")
    node.psql("""CREATE TYPE price AS (cents int); CREATE TYPE total AS (cents bigint);
        CREATE TABLE item AS SELECT ROW(1)::price AS p;
        CREATE MATERIALIZED VIEW m AS SELECT p::total::text, p = ROW(1)::total AS same,
          tableoid::regclass::text FROM item GROUP BY item.p;
        CREATE TABLE box (day int, xmin real) PARTITION BY RANGE (day)""")
    node.stop()
    node.program = build / "baton"
    node.start()
    node.psql("""REFRESH MATERIALIZED VIEW m; CREATE TABLE other (LIKE box);
        CREATE TABLE box1 PARTITION OF box FOR VALUES FROM (1) TO (2)""")
    assert node.rows("TABLE m") == [("(1)", True, "item")]
