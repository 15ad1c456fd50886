"""Streams that began in a cluster of release 0.4.0."""

from test_definitions_across_releases import change_program
from test_publication_names import inserts_or_stop
from test_slots import PEEK, publish


def test_a_change_that_is_older_than_its_publication_is_not_skipped(start_cluster, build):
    cluster = start_cluster(memory="64MB", program="baton-0.4.0")
    publish(cluster).psql("INSERT INTO t VALUES (1); CREATE PUBLICATION old FOR TABLE t")
    change_program(cluster, build / "baton")
    cluster.psql("CREATE PUBLICATION new FOR TABLE t; INSERT INTO t VALUES (2)")
    assert [inserts_or_stop(cluster, PEEK.replace("'p')", f"'{names}')"))
            for names in ("old", "new", "p,old,new")] == [None, None, 2]
