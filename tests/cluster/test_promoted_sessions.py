"""A replica's open transaction keeps its abilities when that node becomes the primary."""

from harness import wait_until


def test_it_can_still_create_a_temporary_table(cluster):
    with cluster.connect(1) as session:
        session.execute("BEGIN; CREATE TEMP TABLE early AS SELECT 7 AS n")
        wait_until(lambda: cluster.switch_over(1), "that replica is the primary")
        session.execute("CREATE TEMP TABLE late AS TABLE early; COMMIT")
        assert session.execute("TABLE late").fetchall() == [(7,)]
