"""Partitions and materialized views on replicas, in a change stream, and after a failover."""

import publishers
import pytest
from consumer import Consumer
from harness import wait_until

start_postgres = publishers.start_postgres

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


def test_a_refresh_keeps_its_leaves_packed_and_they_reach_the_disk(standalone):
    rows = "SELECT n, md5(n::text) AS memo FROM generate_series(1, 30000) n"
    differing = f"(TABLE wide EXCEPT ALL {rows}) UNION ({rows} EXCEPT ALL TABLE wide)"
    standalone.psql(f"CREATE MATERIALIZED VIEW wide AS {rows}; CREATE UNIQUE INDEX ON wide (memo)")
    assert dict(standalone.rows("SELECT name, value FROM baton_counters"))["pages_packed"] > 100
    assert standalone.rows(differing) == []
    standalone.psql("REFRESH MATERIALIZED VIEW wide")
    standalone.psql("CHECKPOINT")
    standalone.kill(0)
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    assert standalone.rows(differing) == []
    standalone.run(standalone.program, "check")


def test_a_stream_names_the_partition(standalone):
    standalone.psql(f"{SCHEMA}; CREATE PUBLICATION p FOR TABLE t")
    standalone.psql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    standalone.psql("BEGIN; CREATE TABLE later PARTITION OF t FOR VALUES FROM (500) TO (600); "
                    "UPDATE t SET id = 500 WHERE id = 1; REFRESH MATERIALIZED VIEW total; COMMIT")
    with Consumer(standalone.cluster(), standalone.address()).start("s", "p") as consumer:
        changes = wait_until(consumer.poll, "a commit arrives").changes
    assert [str(change) for change in changes] == ["D low id=1", "I later id=500 note=1"]


ROOTED = """
    CREATE TABLE t (id int, day int, note text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10);
    CREATE TABLE high PARTITION OF t DEFAULT PARTITION BY LIST (id);
    CREATE TABLE odd (note text, day int NOT NULL, id int NOT NULL);
    ALTER TABLE high ATTACH PARTITION odd DEFAULT;
    INSERT INTO t VALUES (1, 2, 'a'), (3, 14, 'b');
    CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root);
    CREATE PUBLICATION middle FOR TABLE high WITH (publish_via_partition_root);
    CREATE PUBLICATION leaves FOR TABLE t"""
ROOTED_CHANGES = """
    INSERT INTO odd VALUES ('c', 16, 5); UPDATE t SET id = 7 WHERE id = 3;
    UPDATE t SET day = 12 WHERE id = 1; DELETE FROM t WHERE id = 5;"""


def test_each_consumer_gets_the_names_that_its_publications_give(standalone):
    standalone.psql(ROOTED)
    wanted = {"p": "I t, U t, D t, I t, D t", "middle": "I high, U high, I high, D high",
              "leaves": "I odd, U odd, D low, I odd, D odd",
              "leaves,middle,p": "I t, U t, D t, I t, D t"}
    for number in range(len(wanted)):
        standalone.psql(f"SELECT pg_create_logical_replication_slot('s{number}', 'pgoutput')")
    standalone.psql(f"BEGIN; {ROOTED_CHANGES} COMMIT")
    for number, (names, changes) in enumerate(wanted.items()):
        with Consumer(standalone.cluster(), standalone.address()).start(f"s{number}", names) as one:
            got = wait_until(one.poll, "a commit arrives").changes
        assert ", ".join(" ".join(str(change).split()[:2]) for change in got) == changes


@pytest.mark.parametrize("engine", ["postgresql", "baton"])
def test_one_plain_table_can_follow_all_the_partitions(standalone, start_postgres, start_cluster,
                                                       engine):
    subscriber = start_postgres() if engine == "postgresql" else start_cluster(replicas=0)
    standalone.psql(ROOTED)
    subscriber.psql("CREATE TABLE t (id int, day int, note text, PRIMARY KEY (id, day))")
    publishers.subscribe(subscriber, standalone, "enabled")
    for changes in ["", ROOTED_CHANGES, "TRUNCATE low; INSERT INTO t VALUES (8, 8)",
                    "TRUNCATE t; INSERT INTO t VALUES (9, 19)"]:
        standalone.psql(changes)
        rows = standalone.rows("TABLE t ORDER BY 1")
        wait_until(lambda: subscriber.rows("TABLE t ORDER BY 1") == rows, f"it has {rows}")
