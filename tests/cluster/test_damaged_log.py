"""One bad bit in a node's log loses nothing, and keeps no node out."""

import os
import shutil
import signal

import pytest
from damaged_logs import COUNT, TABLE, fill, flip, log_of, mark, wait_until_copied
from harness import is_running, wait_until


def wait_for_durable(cluster, *nodes):
    saved = cluster.status()[cluster.primary()]["saved"]
    wait_until(lambda: all(cluster.status()[node]["durable"] >= saved for node in nodes),
               "they have the log on disk")


@pytest.mark.parametrize("rows_after", [1, 20_000])
def test_a_standalone_node_refuses_to_open_without_its_last_commits(standalone, baton, rows_after):
    standalone.psql(TABLE)
    pid = standalone.status()[0]["pid"]
    with standalone.connect() as session:
        session.execute("INSERT INTO marks VALUES (0, 'the victim')")
        session.execute(f"INSERT INTO marks SELECT n, repeat(md5(n::text), 10) "
                        f"FROM generate_series(1, {rows_after}) n")
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_running(pid), "it has ended")
    assert flip(standalone, 0, "the victim") and flip(standalone, 0, "the victim", "mirror")
    node = standalone.start_node(0)
    wait_until(lambda: node.poll() or standalone.status()[0]["serving"], "it has decided")
    assert node.poll() == 1
    assert "the log is damaged" in log_of(standalone, 0)
    assert flip(standalone, 0, "uhe victim")
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    assert standalone.rows(COUNT) == [(rows_after + 1,)]


@pytest.mark.sanitize
def test_a_running_primary_notices_mends_hands_over_and_is_copied_again(start_cluster):
    cluster = start_cluster(memory="32MB")
    cluster.psql(TABLE)
    cluster.kill(2)
    mark(cluster, "the victim")
    fill(cluster, 10_000)  # Pushes it out of memory.
    assert flip(cluster, 0, "the victim")
    cluster.start_node(2)
    wait_until_copied(cluster, 0)
    assert "the log is damaged" in log_of(cluster, 0)
    assert "damaged" not in log_of(cluster, 2), "it was sent the bad record"
    cluster.kill(cluster.primary())
    assert cluster.rows(COUNT) == [(10_001,)]
    assert cluster.rows("SELECT note FROM marks WHERE n = 0", 0) == [("the victim",)]


def test_a_record_that_no_node_can_mend_makes_the_replica_copy_pages(start_cluster):
    cluster = start_cluster(memory="32MB")
    cluster.psql(TABLE)
    cluster.kill(2)
    mark(cluster, "the victim")
    fill(cluster, 10_000)
    assert flip(cluster, 0, "the victim") and flip(cluster, 1, "the victim")
    cluster.start_node(2)
    wait_until_copied(cluster, 0)
    wait_until_copied(cluster, 1)
    assert [cluster.rows(COUNT, node) for node in range(3)] == [[(10_001,)]] * 3


def test_a_damaged_voter_keeps_its_data_while_commits_depend_on_it(cluster):
    cluster.psql(TABLE)
    cluster.kill(2)
    mark(cluster, "the victim")
    mark(cluster, "later")
    cluster.kill(1)
    assert flip(cluster, 1, "the victim")
    cluster.start_node(1)
    wait_until(lambda: cluster.status()[1]["serving"], "node 1 is back")
    mark(cluster, "saved on node 1")
    assert "replacing" not in log_of(cluster, 1)
    assert "damaged" in cluster.status()[1]["detail"]
    cluster.start_node(2)
    wait_until_copied(cluster, 1)
    assert cluster.rows(COUNT, 1) == [(3,)]


def test_a_page_server_with_the_only_copy_mends_its_log(start_cluster):
    cluster = start_cluster(memory="32MB", options=["--page-servers=1", "--page-copies=1"])
    cluster.psql(TABLE)
    fill(cluster, 50_000)
    mark(cluster, "the victim")
    wait_for_durable(cluster, 3)
    os.kill(pid := cluster.status()[3]["pid"], signal.SIGTERM)
    wait_until(lambda: not is_running(pid), "it has ended")
    assert flip(cluster, 3, "the victim")
    cluster.start_node(3)
    cluster.wait_until_all_serve()
    assert "replacing" not in log_of(cluster, 3)
    assert cluster.rows(COUNT) == [(50_001,)]


def test_nodes_that_lose_their_list_of_shards_are_copied_again(start_cluster):
    cluster = start_cluster(memory="32MB", options=["--page-servers=2", "--page-copies=2"])
    cluster.psql(TABLE)
    mark(cluster, "kept")
    for node in (2, 3):
        cluster.kill(node)
        (cluster.folder / f"node{node}" / "pages" / "shards").unlink()
        cluster.start_node(node)
        wait_until_copied(cluster, node)
    assert cluster.rows(COUNT, 2) == [(1,)]


def test_a_page_server_that_cannot_open_keeps_its_folder_until_its_shards_are_seen(start_cluster):
    cluster = start_cluster(memory="32MB", options=["--page-servers=2", "--page-copies=2"])
    cluster.psql(TABLE)
    fill(cluster, 50_000)
    wait_for_durable(cluster, 3, 4)
    cluster.kill(3, 4)
    folder = cluster.folder / "node3"
    shutil.copy(folder / "identity", folder / "log" / "control")
    cluster.start_node(3)
    wait_until(lambda: "only copy" in cluster.status()[3]["detail"]
               or "replacing" in log_of(cluster, 3), "it has decided")
    assert "replacing" not in log_of(cluster, 3)
    cluster.start_node(4)
    wait_until(lambda: len(cluster.status()[3]["shards"]) == 64, "it has its shards again")
    cluster.kill(4)
    assert cluster.rows(COUNT) == [(50_000,)]
