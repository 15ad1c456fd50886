"""Failover, switchover, voter replacement and recovery, with real processes and clients."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psycopg
import pytest
from harness import is_running, paused, wait_until
from payers import Payers

ACCOUNTS = 5_000


@pytest.fixture
def four_nodes(start_cluster):
    cluster = start_cluster(replicas=3)
    cluster.load_night(ACCOUNTS)
    return cluster


def start(cluster, *nodes):
    for node in nodes:
        cluster.start_node(node)


def restart(cluster, node, pid, with_empty_disk):
    wait_until(lambda: not is_running(pid), f"node {node} has ended")
    if with_empty_disk:
        shutil.rmtree(cluster.folder / f"node{node}")
    cluster.start_node(node)


def wait_for_refusal(cluster, node, words):
    wait_until(lambda: words in cluster.status()[node]["detail"], f"node {node} says {words}")
    assert cluster.with_role("primary") == []
    with pytest.raises(psycopg.OperationalError, match=words):
        cluster.connect(node)


@pytest.mark.sanitize
def test_reports_and_imports_on_every_survivor_carry_on_through_a_failover(four_nodes):
    cluster = four_nodes
    digest = "SELECT count(*), sum(balance * id) FROM accounts"
    sessions = [cluster.connect(node) for node in (1, 2, 3)]
    with Payers(cluster, ACCOUNTS) as payers:
        payers.wait_for(100)
        for session in sessions:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        token, = sessions[0].execute("SELECT pg_export_snapshot()").fetchone()
        sessions[1].execute(f"SET TRANSACTION SNAPSHOT '{token}'")
        before = sessions[0].execute(digest).fetchone()
        cluster.kill(0)
        payers.wait_for(1000)
        sessions[2].execute(f"SET TRANSACTION SNAPSHOT '{token}'")
        for session in sessions:
            assert session.execute(digest).fetchone() == before
            session.close()
        start(cluster, 0)
    payers.check()


@pytest.mark.sanitize
def test_a_paused_primary_wakes_to_answer_nothing_stale_and_rejoins(four_nodes):
    cluster = four_nodes
    cluster.psql("CREATE TABLE flag (value int); INSERT INTO flag VALUES (0)")
    with cluster.connect(0) as stale, Payers(cluster, ACCOUNTS) as payers:
        payers.wait_for(100)
        with paused(cluster.status()[0]["pid"]):
            cluster.psql("UPDATE flag SET value = 1", node=cluster.primary())
            stale.pgconn.send_query(b"SELECT value FROM flag")
        assert stale.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
        stale.close()
        payers.wait_for(100)
    payers.check()
    assert cluster.rows("SELECT value, pg_is_in_recovery() FROM flag", 0) == [(1, True)]


@pytest.mark.parametrize("hidden", [0, 1])
def test_a_primary_whose_machine_was_suspended_answers_nothing_stale(cluster, tmp_path, hidden):
    """It wakes alone. Its monotonic clock has missed its sleep, or every clock has."""
    missed = tmp_path / "missed"
    missed.write_bytes(bytes(8))
    subprocess.run(["cc", "-shared", "-fPIC", f'-DMISSED="{missed}"', f"-DHIDDEN={hidden}",
                    "-o", tmp_path / "clock.so", Path(__file__).with_name("suspended_clock.c")],
                   check=True)
    cluster.psql("CREATE TABLE flag (value int); INSERT INTO flag VALUES (0)")
    cluster.kill(2)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "clock.so"))
        sleeper = cluster.start_node(2)
    cluster.wait_until_all_serve()
    wait_until(lambda: cluster.switch_over(2), "node 2 is the primary")
    cluster.wait_until_all_serve()
    others = [node["pid"] for node in cluster.status()[:2]] + [cluster.etcd().pid]
    with cluster.connect(2) as stale, contextlib.ExitStack() as alone:
        stale.execute("SET statement_timeout = 100")
        began = time.monotonic_ns()
        with paused(sleeper.pid):
            cluster.psql("UPDATE flag SET value = 1", node=cluster.primary())
            for pid in others:
                alone.enter_context(paused(pid))
            with missed.open("r+b") as file:
                file.write((time.monotonic_ns() - began).to_bytes(8, sys.byteorder))
        with pytest.raises(psycopg.OperationalError):
            stale.execute("SELECT value FROM flag")


def test_a_deposed_primary_does_not_answer_what_needs_no_snapshot(cluster):
    in_snapshot, idle = cluster.connect(0), cluster.connect(0)
    in_snapshot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    idle.execute("DROP ROLE IF EXISTS clerk")
    old, *others = [node["pid"] for node in cluster.status()] + [cluster.etcd().pid]
    with contextlib.ExitStack() as alone:
        with paused(old):
            cluster.psql("CREATE ROLE clerk", node=cluster.primary())
            for pid in others:
                alone.enter_context(paused(pid))
            in_snapshot.pgconn.send_query(b"SELECT pg_current_wal_lsn()")
            idle.pgconn.send_query(b"DROP ROLE IF EXISTS clerk")
        for session in (in_snapshot, idle):
            assert session.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR


@pytest.mark.sanitize
def test_switchovers_go_where_they_are_told(four_nodes, baton):
    cluster = four_nodes
    with Payers(cluster, ACCOUNTS) as payers:
        for target in (2, 1, 0, 2):
            cluster.wait_until_all_serve()
            payers.wait_for(200)
            done = baton("switchover", "--dir", cluster.folder, "--to", f"node{target}")
            assert done.returncode == 0, done.stderr
            assert cluster.primary() == target
        refused = baton("switchover", "--dir", cluster.folder, "--to", "node3")
        assert "node3 is not a synchronous replica" in refused.stderr
    payers.check()


def test_a_dead_voter_is_replaced_and_the_cluster_then_survives_its_primary(four_nodes):
    cluster = four_nodes
    cluster.psql("CREATE TABLE marks (n int)")
    cluster.kill(1)
    wait_until(lambda: cluster.with_role("sync") == [2, 3], "node 3 is a voter")
    with paused(cluster.status()[2]["pid"]):
        cluster.psql("INSERT INTO marks VALUES (1)", node=0)
    cluster.kill(0)
    assert cluster.rows("SELECT n FROM marks") == [(1,)]
    start(cluster, 0, 1)
    cluster.wait_until_all_serve()
    assert cluster.rows("SELECT n FROM marks", 1) == [(1,)]


def test_only_a_replica_that_is_down_can_be_forgotten(start_cluster, baton):
    cluster = start_cluster(replicas=3)

    def forget(name):
        return baton("forget", "--dir", cluster.folder, "--node", name)

    def members():
        return baton("status", "--config", cluster.folder / "node0.toml").stdout

    for name, why in [("node1", "is a voter"), ("node3", "is running"), ("node9", "no node")]:
        assert why in forget(name).stderr
    cluster.kill(3)
    assert "node3" in members()
    assert forget("node3").returncode == 0
    assert "node3" not in members()
    start(cluster, 3)
    cluster.wait_until_all_serve()
    assert "node3" in members()


def test_commits_do_not_need_etcd_but_a_failover_waits_for_it(four_nodes):
    cluster = four_nodes
    with Payers(cluster, ACCOUNTS) as payers:
        with paused(cluster.etcd().pid):
            payers.wait_for(500)
            cluster.kill(0)
            log = cluster.folder / "node1.log"
            wait_until(lambda: "does not answer" in log.read_text(), "node 1 misses etcd")
            assert cluster.with_role("primary") == []
        payers.wait_for(100)
        start(cluster, 0)
    payers.check()


def test_an_old_disk_cannot_outvote_the_only_copy_of_a_commit(cluster, tmp_path):
    cluster.psql("CREATE TABLE marks (n int)")
    cluster.kill(1)
    shutil.copytree(cluster.folder / "node1", tmp_path / "old")
    start(cluster, 1)
    cluster.wait_until_all_serve()
    with paused(cluster.status()[2]["pid"]):
        cluster.psql("INSERT INTO marks VALUES (1)", node=0)
        cluster.kill(0, 1)
    shutil.rmtree(cluster.folder / "node1")
    shutil.move(tmp_path / "old", cluster.folder / "node1")
    start(cluster, 1)
    wait_for_refusal(cluster, 1, "needs node0 too")
    start(cluster, 0)
    wait_until(lambda: cluster.with_role("primary"), "there is a primary")
    assert cluster.rows("SELECT n FROM marks") == [(1,)]


def test_two_empty_disks_keep_the_cluster_shut_until_an_operator_recovers_it(four_nodes, baton):
    cluster = four_nodes
    recover = ("recover", "--dir", cluster.folder, "--trust", "node2")
    assert "nothing to recover" in baton(*recover).stderr
    cluster.kill(0, 1, 2)
    for node in (0, 1):
        shutil.rmtree(cluster.folder / f"node{node}")
    start(cluster, 0, 1, 2)
    wait_for_refusal(cluster, 2, "two voters' disks are empty or old")
    assert baton(*recover).stdout == "node2 is the primary\n"
    with Payers(cluster, ACCOUNTS) as payers:
        payers.wait_for(100)
    payers.check()


def test_a_folder_that_cannot_be_opened_is_replaced(cluster):
    cluster.psql("CREATE TABLE marks (n int); INSERT INTO marks VALUES (1)")
    cluster.kill(1)
    (cluster.folder / "node1" / "log" / "control").write_bytes(b"spoilt" * 100)
    start(cluster, 1)
    cluster.wait_until_all_serve()
    assert cluster.rows("SELECT n FROM marks", 1) == [(1,)]


def test_a_folder_of_another_cluster_is_refused(start_cluster, baton):
    ours, theirs = start_cluster(), start_cluster()
    for cluster in (ours, theirs):
        cluster.kill(2)
    shutil.rmtree(ours.folder / "node2")
    shutil.move(theirs.folder / "node2", ours.folder / "node2")
    refused = baton("serve", "--config", ours.folder / "node2.toml")
    assert refused.returncode != 0
    assert "belongs to" in refused.stderr


def test_with_one_replica_both_nodes_are_needed(start_cluster):
    cluster = start_cluster(replicas=1)
    cluster.psql("CREATE TABLE marks (n int); INSERT INTO marks VALUES (1)")
    cluster.kill(1)
    wait_for_refusal(cluster, 0, "cannot save commits")
    start(cluster, 1)
    cluster.wait_until_all_serve()
    assert all("only two voters" in node["unprotected"] for node in cluster.status())
    cluster.psql("INSERT INTO marks VALUES (2)")
    assert cluster.rows("SELECT sum(n) FROM marks") == [(3,)]


@pytest.mark.sanitize
def test_faults_that_strike_during_each_other(four_nodes, baton):
    """BATON_SEED and BATON_ROUNDS make it a soak test. Timing still differs from run to run."""
    cluster = four_nodes
    chance = random.Random(int(os.environ.get("BATON_SEED", 1)))
    with Payers(cluster, ACCOUNTS) as payers:
        for _ in range(int(os.environ.get("BATON_ROUNDS", 6))):
            pids = [node["pid"] for node in cluster.status()]
            first = cluster.primary()
            others = chance.sample([node for node in range(4) if node != first], k=3)
            victims = [first, *others][chance.randrange(2):chance.randint(2, 4)]
            if chance.random() < 0.3:
                baton("switchover", "--dir", cluster.folder)
            with contextlib.ExitStack() as undo:
                for victim in victims:
                    if chance.random() < 0.3:
                        undo.enter_context(paused(pids[victim]))
                    else:
                        os.kill(pids[victim], chance.choice([signal.SIGKILL, signal.SIGTERM]))
                        empty = len(victims) == 1 and chance.random() < 0.5
                        undo.callback(restart, cluster, victim, pids[victim], empty)
                    time.sleep(chance.choice([0, 0.05, 0.1, 0.15, 2.1]))
            cluster.wait_until_all_serve()
            payers.wait_for(100)
    payers.check()
