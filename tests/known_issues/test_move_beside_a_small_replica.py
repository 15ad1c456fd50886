"""Only voters and page servers tell the primary how much room they have."""

from expected import bug, known_issue
from harness import wait_until
from small_disks import filled, move_to_small_disk, needs_own_mounts
from test_side_tree import WIDE, share_apart


@needs_own_mounts
@known_issue("A background move of wide values goes on though a replica that does not vote is "
             "short of disk")
def test_a_move_waits_for_room_on_every_replica(start_cluster):
    def has_paused():
        return "no more wide values" in (cluster.folder / "node0.log").read_text()

    cluster = start_cluster(replicas=3)
    folder = move_to_small_disk(cluster, 3, megabytes=1200)
    cluster.psql(f"""CREATE TABLE t (id int PRIMARY KEY, n int, body text);
                     INSERT INTO t SELECT g, g, {WIDE} FROM generate_series(1, 4000) g""")
    with filled(folder, 400 << 20):
        cluster.psql("ALTER TABLE t ALTER body SET STORAGE EXTERNAL")
        wait_until(lambda: has_paused() or share_apart(cluster, "t") > 0.9, "it pauses or ends")
        with bug():
            assert has_paused()
