"""A background move respects the room of every node. Each has a disk of its own here."""

from harness import wait_until
from small_disks import filled, move_to_small_disk, needs_own_mounts
from test_side_tree import WIDE, share_apart


def hear_from(cluster, node):
    """The node measures its disk, and its import makes it report to the primary."""
    cluster.psql("CHECKPOINT", node)
    with cluster.connect() as exporter, cluster.connect(node) as importer:
        exporter.execute("BEGIN")
        token, = exporter.execute("SELECT pg_export_snapshot()").fetchone()
        importer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        importer.execute(f"SET TRANSACTION SNAPSHOT '{token}'")


@needs_own_mounts
def test_a_move_waits_for_room_on_a_replica_that_does_not_vote(start_cluster):
    def has_paused():
        return "no more wide values" in log.read_text()

    cluster = start_cluster(replicas=3)
    folders = [move_to_small_disk(cluster, node, megabytes=1200) for node in range(4)]
    small, = cluster.with_role("replica")
    log = cluster.folder / f"node{cluster.primary()}.log"
    cluster.psql(f"""CREATE TABLE t (id int PRIMARY KEY, n int, body text);
                     INSERT INTO t SELECT g, g, {WIDE} FROM generate_series(1, 4000) g""")
    with filled(folders[small], 400 << 20):
        hear_from(cluster, small)
        cluster.psql("ALTER TABLE t ALTER body SET STORAGE EXTERNAL")
        wait_until(lambda: has_paused() or share_apart(cluster, "t") > 0.9, "it pauses or ends")
        assert share_apart(cluster, "t") < 0.01
    wait_until(lambda: share_apart(cluster, "t") > 0.9, "it has gone on")


@needs_own_mounts
def test_a_move_needs_no_more_room_than_the_manual_says(start_cluster):
    node = start_cluster(replicas=0)
    folder = move_to_small_disk(node, 0, megabytes=1200)
    node.psql(f"""CREATE TABLE t (id int PRIMARY KEY, n int, body text);
                  INSERT INTO t SELECT g, g, {WIDE} FROM generate_series(1, 4000) g""")
    with filled(folder, 570 << 20):
        node.psql("ALTER TABLE t ALTER body SET STORAGE EXTERNAL")
        wait_until(lambda: share_apart(node, "t") > 0.9, "the values lie apart")
