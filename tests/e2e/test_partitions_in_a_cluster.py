"""Partitions and materialized views on replicas, in a change stream, and after a failover."""

from consumer import Consumer
from harness import wait_until

SCHEMA = """
    CREATE TABLE t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100);
    CREATE TABLE high PARTITION OF t DEFAULT;
    CREATE INDEX ON t (note);
    INSERT INTO t SELECT i, i FROM generate_series(0, 199) i;
    CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t"""
COUNTS = "SELECT count(*), (TABLE total) FROM t"


def test_a_report_keeps_its_rows_and_the_next_primary_routes_them(cluster):
    cluster.psql(SCHEMA)
    cluster.wait_for_replicas()
    with cluster.connect(1) as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.psql("DROP TABLE low; REFRESH MATERIALIZED VIEW total")
        cluster.wait_for_replicas()
        assert report.execute(COUNTS).fetchall() == [(200, 200)]
    assert cluster.rows(COUNTS, 1) == [(100, 100)]
    assert cluster.switch_over(1)
    cluster.wait_until_all_serve()
    cluster.psql("CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (50); "
                 "UPDATE t SET id = id - 100 WHERE id < 160", 1)
    assert cluster.rows("SELECT count(*) FROM low", 1) == [(50,)]
    cluster.run(cluster.program, "check", node=1)


def test_a_stream_names_the_partition(standalone):
    standalone.psql(f"{SCHEMA}; CREATE PUBLICATION p FOR TABLE t")
    standalone.psql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    standalone.psql("BEGIN; CREATE TABLE later PARTITION OF t FOR VALUES FROM (500) TO (600); "
                    "UPDATE t SET id = 500 WHERE id = 1; REFRESH MATERIALIZED VIEW total; COMMIT")
    with Consumer(standalone.cluster(), standalone.address()).start("s", "p") as consumer:
        changes = wait_until(consumer.poll, "a commit arrives").changes
    assert [str(change) for change in changes] == ["D low id=1", "I later id=500 note=1"]
