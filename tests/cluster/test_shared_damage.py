"""The same record is damaged on two voters, so that neither can mend it from the other."""

from damaged_logs import COUNT, TABLE, fill, flip, mark, wait_until_copied
from harness import wait_until


def test_voters_that_have_found_it_can_open_their_folders_again(start_cluster, baton, tmp_path):
    cluster = start_cluster(memory="32MB")
    cluster.psql(TABLE)
    cluster.kill(2)
    mark(cluster, "the victim")
    fill(cluster, 10_000)
    assert flip(cluster, 0, "the victim") and flip(cluster, 1, "the victim")
    # It reads node 0's log, and node 0 then asks node 1 for the record.
    baton("backup", "take", "--folder", tmp_path / "vault", "--dir", cluster.folder, "--node=node0")
    for node in (0, 1):
        wait_until(lambda: "damaged" in cluster.status()[node]["detail"], "it has found the damage")
        wait_until(lambda: not cluster.rows("SELECT unnest(baton_check_pages(0, 1))", node),
                   "no start needs that record")
    cluster.kill(0, 1)
    for node in range(3):
        cluster.start_node(node)
    wait_until_copied(cluster, 0)
    wait_until_copied(cluster, 1)
    assert [cluster.rows(COUNT, node) for node in range(3)] == [[(10_001,)]] * 3
