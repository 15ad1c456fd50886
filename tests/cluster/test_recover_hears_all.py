"""`baton recover` takes no silence for an empty disk, and leaves no order behind."""

import shutil
import socket
import threading
import time

import psycopg
import pytest
from driver.cluster import Node
from etcd_faults import Detour, Etcd, says
from harness import is_running, paused, wait_until
from lost_disks import begin_recover, make_durable_everywhere, recover, start, wipe
from relay import Relay
from test_zones import restart_with

VOTERS = "node0,node1,node2"


@pytest.fixture
def only_on_node3(start_cluster):
    """The voters are down, and two have lost their disks."""
    cluster = start_cluster(replicas=3, memory="64MB")
    cluster.psql("CREATE TABLE t (id int)")
    make_durable_everywhere(cluster)
    wait_until(lambda: len(cluster.rows("TABLE baton_nodes", 2)) == 4, "node2 knows of node3")
    cluster.kill(2)
    cluster.psql("INSERT INTO t VALUES (1)")
    make_durable_everywhere(cluster)
    cluster.kill(0, 1)
    wipe(cluster, 0, 1)
    return cluster


def test_a_slow_node_is_heard_out(only_on_node3):
    cluster = only_on_node3
    start(cluster, 0, 1, 2)
    says(cluster, 2, "detail", "recover")
    with paused(cluster.status()[3]["pid"]):
        command = begin_recover(cluster, "node2")
        time.sleep(6)  # The fault: longer than any call between nodes may take.
    assert command.wait() == 0
    assert cluster.rows("TABLE t") == [(1,)]


def test_a_node_that_the_new_record_has_ended_is_waited_for(only_on_node3):
    cluster = only_on_node3
    replica = cluster.status()[3]["pid"]
    Etcd(cluster).lose_data()
    start(cluster, 0, 1, 2)
    says(cluster, 3, "unprotected", "does not know this cluster")
    assert "the record is made again" in recover(cluster, VOTERS)[1]
    wait_until(lambda: not is_running(replica), "the replica has ended")
    command = begin_recover(cluster, "node2")
    assert "node3" in command.stderr.readline()
    start(cluster, 3)
    assert command.wait() == 0
    assert cluster.rows("TABLE t") == [(1,)]


def test_a_new_record_marks_a_loss_that_the_voters_cannot_rule_out(cluster):
    invoice = "INSERT INTO invoices DEFAULT VALUES RETURNING number"
    cluster.psql("CREATE TABLE invoices (number bigserial)")
    make_durable_everywhere(cluster)
    cluster.kill(1)
    shutil.copytree(cluster.folder / "node1", cluster.folder / "image")
    start(cluster, 1)
    cluster.wait_until_all_serve()
    cluster.kill(2)
    with cluster.connect() as session:
        lost = session.execute(invoice).fetchall()
        position, = session.execute("SHOW baton.commit_lsn").fetchone()
    cluster.kill(0, 1)
    wipe(cluster, 0, 1)
    (cluster.folder / "image").rename(cluster.folder / "node1")
    Etcd(cluster).lose_data()
    start(cluster, 0, 1, 2)
    says(cluster, 2, "detail", "run baton recover")
    assert recover(cluster, VOTERS)[0]
    assert cluster.rows(invoice) > lost
    cluster.wait_until_all_serve()
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="given up"):
        cluster.rows(f"WAIT FOR LSN '{position}'", cluster.with_role("sync")[0])


def test_a_voter_that_follows_a_primary_takes_no_order_to_fetch(start_cluster):
    """The command cannot find the primary, and hears the replica later than the voters."""
    cluster = start_cluster(replicas=3, memory="64MB")
    cluster.psql("CREATE TABLE t (id int)")
    etcd = Etcd(cluster)
    with socket.socket() as closed, cluster.connect() as session:
        closed.bind(("127.0.0.1", 0))
        etcd.put("members/node0",
                 etcd.get("members/node0") | {"peer_port": closed.getsockname()[1]})
        member = etcd.get("members/node3")

        def commit_meanwhile():
            time.sleep(0.5)  # For the voters to answer.
            session.execute("INSERT INTO t VALUES (1)")
            position, = session.execute("SHOW baton.commit_lsn").fetchone()
            cluster.psql(f"WAIT FOR LSN '{position}'", 3)

        with Relay(Node("127.0.0.1", member["peer_port"]), 1, commit_meanwhile) as relay:
            etcd.put("members/node3", member | {"peer_port": relay.port})
            command = begin_recover(cluster, "node1,node2")
            assert "is taking its log" not in command.stderr.readline()
            assert command.wait() == 1


def test_a_page_server_with_given_up_commits_lends_nothing(start_cluster):
    cluster = start_cluster(memory="32MB", options=["--page-servers=2", "--page-copies=2"])
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS id")
    make_durable_everywhere(cluster)
    cluster.kill(2, 3)
    cluster.psql("UPDATE t SET id = 0")
    make_durable_everywhere(cluster)
    cluster.kill(0, 1, 4)
    wipe(cluster, 0, 1)
    start(cluster, 0, 1, 2, 3)
    says(cluster, 2, "detail", "recover")
    assert recover(cluster, "node2")[0]
    start(cluster, 4)
    says(cluster, 4, "detail", "keeps its folder")
    assert cluster.status()[4].get("stranded")
    assert cluster.rows("SELECT max(id) FROM t") == [(1000,)]


def test_a_crash_just_after_a_fetch_puts_no_fetched_commit_in_doubt(only_on_node3):
    cluster = only_on_node3
    (position,), = cluster.rows("SELECT pg_last_wal_replay_lsn()::text", 3)
    with Detour(cluster) as detour:
        voters = [cluster.start_node(node) for node in range(3)]
        says(cluster, 2, "detail", "recover")
        command = begin_recover(cluster, "node2")
        wait_until(lambda: detour.held, "an election is proposed")
        for process in (*reversed(voters), command):
            process.kill()
            process.wait()
    etcd = Etcd(cluster)
    record = etcd.get("record")
    etcd.put("record", record | {"epoch": record["epoch"] + 1})  # As that proposal would have.
    start(cluster, 0, 1, 2)
    says(cluster, 2, "detail", "recover")
    assert recover(cluster, "node2")[0]
    cluster.wait_until_all_serve()
    cluster.psql(f"WAIT FOR LSN '{position}'", 0)


def test_a_page_servers_log_is_taken_after_a_replicas_copy(start_cluster):
    cluster = start_cluster(replicas=3, memory="32MB", options=["--page-servers=1"])
    cluster.psql("CREATE TABLE t (id int)")
    while list(cluster.folder.glob(f"node[34]/log/{0:016x}")):
        cluster.psql("SELECT count(pg_logical_emit_message(false, 'filler', repeat('x', 30000))) "
                     "FROM generate_series(1, 1000)")
        time.sleep(0.5)
    make_durable_everywhere(cluster)
    with paused(cluster.status()[3]["pid"]):
        wait_until(lambda: "node3 stopped following" in (cluster.folder / "node0.log").read_text(),
                   "the replica is sent no more")
        cluster.psql("INSERT INTO t VALUES (1)")
        end = cluster.status()[0]["saved"]
        wait_until(lambda: cluster.status()[4]["saved"] >= end, "the page server has it")
        cluster.kill(0, 1, 2)
    wipe(cluster, 0, 1, 2)
    start(cluster, 0, 1, 2)
    says(cluster, 2, "detail", "recover")
    succeeded, said = recover(cluster, "node2")
    assert succeeded and "a copy of its data" in said
    assert cluster.rows("TABLE t") == [(1,)]


def test_a_new_record_remembers_a_replica_that_is_down(only_on_node3):
    cluster = only_on_node3
    cluster.psql("CHECKPOINT", 3)
    cluster.kill(3)
    Etcd(cluster).lose_data()
    start(cluster, 0, 1, 2)
    says(cluster, 2, "detail", "run baton recover")
    assert "node3 is down" in recover(cluster, VOTERS)[1]
    command = begin_recover(cluster, "node2")
    assert "node3" in command.stderr.readline()
    start(cluster, 3)
    assert command.wait() == 0
    assert cluster.rows("TABLE t") == [(1,)]


def test_a_node_that_is_still_enrolling_gives_its_log(only_on_node3):
    class SlowOnceEnrolled(Detour):
        def deliver(self, path, body):
            answer = super().deliver(path, body)
            if self.writes("members/node3", body):
                may_answer.wait()
            return answer

    cluster, may_answer = only_on_node3, threading.Event()
    cluster.kill(3)
    Etcd(cluster).lose_data()
    start(cluster, 0, 1, 2)
    says(cluster, 2, "detail", "run baton recover")
    recover(cluster, VOTERS)
    command = begin_recover(cluster, "node2")
    assert "node3" in command.stderr.readline()
    with SlowOnceEnrolled(cluster):
        cluster.start_node(3)
        assert "is taking its log" in command.stderr.readline()
        time.sleep(1)  # The fault: etcd is slow to answer it.
        may_answer.set()
        assert command.wait() == 0
        assert cluster.rows("TABLE t") == [(1,)]
    assert "a copy" not in command.stderr.read()


def test_a_crash_just_after_a_fetch_hides_no_loss(start_cluster):
    """Two old disks reach etcd's note, so once one has the replica's log nothing else tells."""
    invoice = "SELECT max(nextval('invoices')) FROM generate_series(1, 1000)"
    cluster = start_cluster(replicas=3, memory="64MB")
    restart_with(cluster, "", "", "", "never_votes = true")
    wait_until(lambda: cluster.switch_over(0), "node0 leads")
    cluster.psql("CREATE SEQUENCE invoices")
    make_durable_everywhere(cluster)
    etcd = Etcd(cluster)
    note = etcd.get("note")
    with paused(cluster.status()[1]["pid"]):
        shutil.copytree(cluster.folder / "node1", cluster.folder / "image")
    cluster.kill(2)
    cluster.psql("CREATE TABLE fetched ()")
    make_durable_everywhere(cluster)
    cluster.psql("CHECKPOINT", 3)
    cluster.kill(3)
    lost = cluster.rows(invoice)
    cluster.kill(0, 1)
    wipe(cluster, 0, 1)
    (cluster.folder / "image").rename(cluster.folder / "node1")
    etcd.put("note", note)
    start(cluster, 3)
    wait_until(lambda: cluster.status()[3]["saved"], "the replica has opened its log")
    with Detour(cluster) as detour:
        voters = [cluster.start_node(node) for node in range(3)]
        says(cluster, 2, "detail", "every voter's log ends before")
        command = begin_recover(cluster, "node2")
        wait_until(lambda: detour.held, "an election is proposed")
        for process in (*voters, command):
            process.kill()
            process.wait()
    start(cluster, 0, 1, 2)
    assert cluster.rows("TABLE fetched") == []
    assert cluster.rows(invoice) > lost
