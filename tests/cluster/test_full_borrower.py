"""A node that keeps no pages goes on replaying on a full disk, or it could use no borrowed page."""

from harness import wait_until
from small_disks import filled, move_to_small_disk, needs_own_mounts


@needs_own_mounts
def test_a_full_replica_reads_pages_that_have_changed(start_cluster):
    cluster = start_cluster(replicas=3, memory="32MB",
                            options=["--page-servers=2", "--page-copies=2"])
    cluster.psql("""CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text);
        INSERT INTO accounts SELECT n, 100, md5(n::text) FROM generate_series(1, 50000) n""")
    disk = move_to_small_disk(cluster, 3)
    cluster.wait_for_replicas()
    with cluster.connect(3) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts WHERE id = 1")
        with filled(disk, leave=0):
            cluster.psql("""SELECT count(pg_logical_emit_message(true, 'fill', repeat('x', 30000)))
                            FROM generate_series(1, 3000)""")
            cluster.psql("UPDATE accounts SET balance = 0 WHERE id % 5000 = 2000")
            wait_until(lambda: cluster.rows("SELECT FROM accounts WHERE balance = 0", 3),
                       "it has replayed that")
            assert reader.execute("SELECT sum(balance) FROM accounts").fetchone() == (5000000,)
            assert cluster.rows("SELECT sum(balance) FROM accounts", 3) == [(4999000,)]
