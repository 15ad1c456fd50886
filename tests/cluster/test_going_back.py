"""etcd or the voters' disks go back, while some node knows or holds what came later."""

import shutil
import time

import psycopg
import pytest
from etcd_faults import Etcd, says
from harness import paused, wait_until
from lost_disks import start, wipe

COUNT = "SELECT count(*) FROM marks"


def commit_everywhere(cluster, sql):
    cluster.psql(sql)
    cluster.wait_for_replicas()


@pytest.fixture
def four_nodes(start_cluster):
    cluster = start_cluster(replicas=3)
    commit_everywhere(cluster, "CREATE TABLE marks (n int)")
    return cluster


def leave_a_commit_on_node_3_alone(cluster):
    """No note in etcd tells of it. Returns etcd, which is down, like every voter."""
    etcd = Etcd(cluster)
    etcd.stop()
    cluster.kill(2)
    commit_everywhere(cluster, "INSERT INTO marks VALUES (1)")
    cluster.kill(0, 1)
    wipe(cluster, 0, 1)
    for node in (0, 1):
        shutil.copytree(cluster.folder / "node2", cluster.folder / f"node{node}")
        (cluster.folder / f"node{node}/membership").unlink(missing_ok=True)
    return etcd


def test_a_replica_with_later_commits_stops_an_election_and_recover_takes_them(four_nodes, baton):
    cluster = four_nodes
    leave_a_commit_on_node_3_alone(cluster).start()
    start(cluster, 0, 1, 2)
    says(cluster, 0, "detail", "ends before a position that was saved")
    recovered = baton("recover", "--dir", cluster.folder, "--trust", "node2")
    assert recovered.returncode == 0 and "node3 has saved commits" in recovered.stderr
    assert cluster.rows(COUNT) == [(1,)]


def test_a_replica_that_returns_too_late_keeps_what_the_primary_lacks(four_nodes, baton):
    cluster = four_nodes
    etcd = leave_a_commit_on_node_3_alone(cluster)
    with paused(cluster.status()[3]["pid"]):
        etcd.start()
        start(cluster, 0, 1, 2)
        assert cluster.rows(COUNT) == [(0,)]
    says(cluster, 3, "detail", "saved commits that the primary lacks")
    wait_until(lambda: not cluster.status()[3]["serving"], "it has shut its door")
    with pytest.raises(psycopg.OperationalError, match="has parted"):
        cluster.rows(COUNT, 3)

    cluster.kill(0, 1, 2)
    wipe(cluster, 0, 1, 2)
    start(cluster, 0, 1, 2)
    says(cluster, 2, "detail", "recover")
    assert baton("recover", "--dir", cluster.folder, "--trust", "node2").returncode == 0
    assert cluster.rows(COUNT) == [(1,)]
    cluster.wait_until_all_serve()
    assert cluster.rows(COUNT, 3) == [(1,)]


def test_recover_copies_a_replica_whose_older_log_is_gone(four_nodes, baton):
    cluster = four_nodes
    first = min((cluster.folder / "node3/log").glob("0*"))
    while first.exists():
        commit_everywhere(cluster, "SELECT count(pg_logical_emit_message(false, 'filler', "
                                   "repeat('x', 30000))) FROM generate_series(1, 1000)")
        cluster.psql("CHECKPOINT", node=3)
    commit_everywhere(cluster, "INSERT INTO marks VALUES (1)")
    cluster.kill(0, 1, 2)
    wipe(cluster, 0, 1, 2)
    start(cluster, 0, 1, 2)
    says(cluster, 0, "detail", "recover")
    recovered = baton("recover", "--dir", cluster.folder, "--trust", "node0")
    assert recovered.returncode == 0 and "a copy of its data" in recovered.stderr
    assert cluster.rows(COUNT) == [(1,)]


def test_an_etcd_that_is_restored_while_all_are_down_brings_no_old_voter_back(four_nodes, baton):
    cluster = four_nodes
    etcd = Etcd(cluster)
    etcd.back_up()
    cluster.kill(2)
    memories = [cluster.folder / f"node{node}/membership" for node in (0, 1, 3)]
    wait_until(lambda: all("node3" in file.read_text() for file in memories), "node 3 is a voter")
    cluster.psql("INSERT INTO marks VALUES (1)")
    cluster.kill(0, 1, 3)
    etcd.restore()
    start(cluster, 0, 1, 2, 3)
    for node in range(4):
        says(cluster, node, "unprotected", "as after a restore")
    cluster.kill(2)  # It may have joined by the old record, and would end at the new one.
    recover = ("recover", "--dir", cluster.folder, "--trust")
    assert "remembers node0,node1,node3" in baton(*recover, "node0,node1,node2").stderr
    assert baton(*recover, "node0,node1,node3").returncode == 0
    assert cluster.rows(COUNT) == [(1,)]


def test_nodes_outlive_an_etcd_that_starts_empty_and_is_then_restored(cluster):
    def restart_a_voter():
        cluster.kill(2)
        start(cluster, 2)
        cluster.wait_until_all_serve()

    for _ in range(5):  # So that its entry has a higher revision than the empty etcd will give.
        restart_a_voter()
    etcd = Etcd(cluster)
    etcd.back_up()
    restart_a_voter()
    pid = cluster.status()[2]["pid"]
    etcd.lose_data()
    says(cluster, 2, "unprotected", "does not know this cluster")
    etcd.restore()
    wait_until(lambda: not cluster.status()[2]["unprotected"], "it has read etcd")
    assert cluster.status()[2]["pid"] == pid


def test_founders_leave_time_for_an_objection_and_end_no_running_node(four_nodes):
    cluster = four_nodes
    pid = cluster.status()[3]["pid"]
    cluster.kill(0, 1, 2)
    wipe(cluster, 0, 1, 2)
    with paused(pid):
        Etcd(cluster).lose_data()
        began = time.monotonic()
        start(cluster, 0, 1, 2)
        identity = cluster.folder / "node0/identity"
        wait_until(identity.exists, "a cluster is founded")
        assert time.monotonic() - began > 3
    says(cluster, 3, "unprotected", "holds another of the same name")
    assert cluster.rows(COUNT, 3) == [(0,)]


def test_no_lost_epoch_is_used_again(cluster, baton):
    cluster.kill(0)
    lost = cluster.status()[cluster.primary()]["epoch"]
    cluster.kill(1, 2)
    wipe(cluster, 1, 2)
    Etcd(cluster).lose_data()
    start(cluster, 0, 1, 2)
    says(cluster, 0, "detail", "run baton recover")
    recover = ("recover", "--dir", cluster.folder, "--trust")
    assert "vouch for the third" in baton(*recover, "node0,node1,node2").stderr
    assert baton(*recover, "node0").returncode == 0
    assert cluster.status()[0]["epoch"] > lost


def test_recover_takes_the_commits_of_a_replica_that_has_crashed_too(four_nodes, baton):
    cluster = four_nodes
    cluster.kill(2)
    noted = (cluster.folder / "node3/log/control").read_bytes()
    commit_everywhere(cluster, "INSERT INTO marks VALUES (1)")
    wait_until(lambda: (node := cluster.status()[3])["durable"] >= node["saved"], "it is on disk")
    cluster.kill(0, 1, 3)
    (cluster.folder / "node3/log/control").write_bytes(noted)  # It is written once a second.
    wipe(cluster, 0, 1)
    start(cluster, 0, 1, 2, 3)
    wait_until(lambda: all(node["role"] != "down" for node in cluster.status())
               and cluster.status()[3]["durable"] > 4096, "all have started")
    recover = ("recover", "--dir", cluster.folder, "--trust", "node2")
    wait_until(lambda: baton(*recover).returncode == 0, "it has recovered")
    assert cluster.rows(COUNT) == [(1,)]


def test_a_voter_that_was_replaced_while_away_gets_log_without_etcd(four_nodes):
    cluster = four_nodes
    with paused(cluster.status()[2]["pid"]):
        wait_until(lambda: cluster.with_role("sync") == [1, 3], "node 3 has taken its place")
        primary = cluster.connect()
        Etcd(cluster).stop()
    with primary:
        primary.execute("INSERT INTO marks VALUES (1)")
    wait_until(lambda: cluster.rows(COUNT, 2) == [(1,)], "it has the commit")
