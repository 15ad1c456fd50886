"""Replicas that keep neither pages nor log, beside full copies or page servers."""

import contextlib
import os
import signal
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import lost_disks
import psycopg
import pytest
from etcd_faults import Etcd, says
from harness import is_running, paused, wait_until
from test_rolling_upgrade import install

LAYOUTS = pytest.mark.parametrize("servers", [0, 2], ids=["full_copies", "page_servers"])
ACCOUNTS = """CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text);
    INSERT INTO accounts SELECT n, 100, md5(n::text) || md5((-n)::text) || md5((n * 0.5)::text)
    FROM generate_series(1, 200000) n"""
TOTAL = "SELECT count(note), sum(balance) FROM accounts"


def start(start_cluster, replicas=2, borrowers=1, servers=0):
    """Gives the cluster, and the number of its first borrowing replica."""
    cluster = start_cluster(replicas, "32MB", [f"--borrowing-replicas={borrowers}",
                                               f"--page-servers={servers}"])
    cluster.psql(ACCOUNTS)
    cluster.wait_for_replicas()
    return cluster, 1 + replicas + servers


def log_of(cluster, node):
    return (cluster.folder / f"node{node}.log").read_text()


def lends(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has just ended.
        return any(each.read_text() == "page lender\n"
                   for each in Path(f"/proc/{pid}/task").glob("*/comm"))


def restart(cluster, node):
    cluster.kill(node)
    cluster.start_node(node)
    cluster.wait_until_all_serve()


@LAYOUTS
def test_it_joins_without_a_copy_and_stores_nothing(start_cluster, servers):
    cluster, node = start(start_cluster, servers=servers)
    assert cluster.rows(TOTAL, node) == [(200000, 20000000)]
    with cluster.connect() as open_writer:
        open_writer.execute("BEGIN; UPDATE accounts SET balance = 0 WHERE id <= 1000")
        cluster.psql("UPDATE accounts SET balance = 101 WHERE id > 100000")
        restart(cluster, node)
        assert cluster.rows(TOTAL, node) == [(200000, 20100000)]
        open_writer.execute("COMMIT")
    cluster.wait_for_replicas()
    assert cluster.rows(TOTAL, node) == [(200000, 20000000)]
    cluster.psql("CHECKPOINT", node)
    cluster.run(cluster.program, "check", "--no-discover", node=node)

    status = cluster.status()[node]
    assert status["borrows"] and status["counters"]["pages_borrowed"] > 0
    data = cluster.folder / f"node{node}"
    assert not [*data.glob("log/0*"), *data.glob("pages/0*")]


def test_it_never_takes_a_vote_and_the_primary_says_that_nothing_is_spare(start_cluster):
    cluster, node = start(start_cluster)
    wait_until(lambda: "no spare replica" in cluster.status()[0]["detail"], "the primary says so")
    cluster.kill(0)
    wait_until(lambda: [each["serving"] for each in cluster.status()[1:]] == [True] * 3
               and cluster.with_role("primary"), "another leads")
    cluster.psql("UPDATE accounts SET balance = 101 WHERE id % 1000 = 0")
    cluster.wait_for_replicas()
    assert cluster.rows(TOTAL, node) == [(200000, 20000200)]
    assert not cluster.switch_over(node)
    assert cluster.status()[node]["role"] == "replica"


def test_the_primary_lends_only_when_no_other_node_can(start_cluster):
    cluster, node = start(start_cluster, replicas=3)
    pids = [each["pid"] for each in cluster.status()]
    assert "no spare" not in cluster.status()[0]["detail"]
    restart(cluster, node)
    with paused(pids[2]), paused(pids[3]):
        assert cluster.rows(TOTAL, node) == [(200000, 20000000)]
    restart(cluster, node)
    assert cluster.rows("SELECT balance FROM accounts WHERE id = 7", node) == [(100,)]
    wait_until(lambda: not lends(pids[0]), "the primary lends to nobody")
    with paused(pids[1]), paused(pids[2]), paused(pids[3]):
        assert cluster.rows("SELECT balance FROM accounts WHERE id = 99000", node) == [(100,)]


def test_among_hundreds_it_finds_the_spare_copies_before_it_has_read_the_members(start_cluster):
    cluster, node = start(start_cluster, replicas=5)
    pids = [each["pid"] for each in cluster.status()]
    cluster.kill(node)
    etcd = Etcd(cluster)
    absent = etcd.get(f"members/node{node}")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda name: etcd.put(f"members/{name}", absent | {"name": name}),
                      (f"other{number}" for number in range(300))))
    cluster.start_node(node)
    wait_until(lambda: [lends(pid) for pid in pids[:node]] == [False] * 3 + [True] * 3,
               "it borrows from the spare copies alone")
    wait_until(lambda: "accepting clients" in log_of(cluster, node).rpartition("listening on")[2],
               "it serves")
    with cluster.connect(node) as session:
        assert session.execute("SELECT count(*) FROM baton_nodes").fetchone()[0] < 300


@LAYOUTS
def test_those_that_fall_behind_their_relays_keep_their_snapshots(start_cluster, servers):
    cluster, first = start(start_cluster, borrowers=4, servers=servers)
    status = cluster.status()
    borrowers = {each["name"] for each in status[first:]}
    node = next(node for node in range(first, first + 4) if status[node]["upstream"] in borrowers)
    with cluster.connect(node) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts WHERE id = 1")
        with paused(status[node]["pid"]):
            # Far more log than a relay has in memory, or a socket holds.
            cluster.psql("CREATE TABLE filler AS TABLE accounts; UPDATE accounts SET balance = 7;"
                         "UPDATE filler SET note = reverse(note)", node=0)
        assert reader.execute(TOTAL).fetchone() == (200000, 20000000)
    cluster.wait_for_replicas()
    for each in range(first, first + 4):
        assert cluster.rows(TOTAL, each) == [(200000, 1400000)]
        assert log_of(cluster, each).count("replacing this node's data") == 1


def test_one_that_reaches_only_a_lender_takes_its_log_from_there(start_cluster):
    cluster, node = start(start_cluster, replicas=3)
    restart(cluster, node)
    pids = [each["pid"] for each in cluster.status()]
    with cluster.connect(node) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts WHERE id = 1")
        with paused(pids[node]):
            cluster.psql("CREATE TABLE filler AS TABLE accounts;"
                         "UPDATE accounts SET balance = 0 WHERE id % 1000 = 0", node=0)
            wait_until(lambda: cluster.rows(TOTAL, 3) == [(200000, 19980000)], "the spare has it")
            for voter in pids[:3]:
                os.kill(voter, signal.SIGKILL)
        assert reader.execute(TOTAL).fetchone() == (200000, 20000000)
    wait_until(lambda: not any(map(is_running, pids[:3])), "the killed nodes are gone")


def test_it_refuses_what_needs_the_log_and_passes_on_notifications(start_cluster, baton, tmp_path):
    cluster, node = start(start_cluster)
    with cluster.connect(node) as session:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="keeps no log"):
            session.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
        session.execute("LISTEN news")
        cluster.psql("NOTIFY news, 'here'")
        assert next(session.notifies()).payload == "here"
    take = ["backup", "take", "--dir", cluster.folder, "--folder", tmp_path / "backups"]
    done = baton(*take, f"--node=node{node}")
    assert done.returncode != 0 and "is a borrowing replica" in done.stderr
    assert baton(*take).returncode == 0


def test_a_listener_keeps_its_session_while_the_replica_catches_up(start_cluster):
    cluster, node = start(start_cluster)
    pid = cluster.status()[node]["pid"]
    with cluster.connect(node) as session:
        session.execute("LISTEN news")
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                os.sched_setaffinity(int(thread.name), {max(os.sched_getaffinity(0))})
                if (thread / "comm").read_text() == "notifications\n":
                    os.setpriority(os.PRIO_PROCESS, int(thread.name), 10)
        with paused(pid):
            cluster.psql("SELECT count(pg_logical_emit_message(true, 'filler', repeat('x', 100))) "
                         "FROM generate_series(1, 300000)", node=0)
            cluster.psql("NOTIFY news, 'after'", node=0)
        assert next(session.notifies()).payload == "after"


def test_it_can_become_a_full_copy_but_takes_no_full_copys_folder(start_cluster):
    cluster, node = start(start_cluster)
    settings = cluster.folder / f"node{node}.toml"
    as_borrower = settings.read_text()
    settings.write_text(as_borrower.replace("borrowing = true", ""))
    restart(cluster, node)
    assert cluster.rows(TOTAL, node) == [(200000, 20000000)]
    cluster.psql("CHECKPOINT", node)
    assert cluster.status()[node]["counters"]["pages_borrowed"] == 0

    cluster.kill(node)
    settings.write_text(as_borrower)
    files = sorted((cluster.folder / f"node{node}").glob("*/0*"))
    assert cluster.start_node(node).wait() == 1
    assert "the settings are those of a borrowing replica" in log_of(cluster, node)
    assert sorted((cluster.folder / f"node{node}").glob("*/0*")) == files


@pytest.mark.parametrize("is_heard", [True, False], ids=["heard", "away"])
def test_commits_that_only_it_has_are_recovered_or_no_longer_shown(start_cluster, is_heard):
    cluster, node = start(start_cluster)
    wait_until(lambda: len(cluster.rows("TABLE baton_nodes", 2)) == 4, "node2 knows of it")
    lost_disks.make_durable_everywhere(cluster)
    cluster.kill(2)
    cluster.psql("UPDATE accounts SET balance = 101 WHERE id = 1")
    wait_until(lambda: cluster.rows(TOTAL, node) == [(200000, 20000001)], "it shows the commit")
    cluster.kill(0, 1)
    lost_disks.wipe(cluster, 0, 1)
    if not is_heard:
        cluster.kill(node)
    lost_disks.start(cluster, 0, 1, 2)
    says(cluster, 2, "detail", "recover")
    assert lost_disks.recover(cluster, "node2")[0]
    if not is_heard:
        cluster.start_node(node)
    cluster.wait_until_all_serve()
    cluster.psql("UPDATE accounts SET balance = 110 WHERE id = 2")
    cluster.wait_for_replicas()
    assert cluster.rows(TOTAL) == cluster.rows(TOTAL, node) == [(200000, 20000010 + is_heard)]


def test_it_waits_until_the_cluster_can_no_longer_go_back(start_cluster, build, baton):
    cluster = start_cluster(replicas=3, memory="64MB", program="baton-0.5.0")
    cluster.program = build / "baton"
    cluster.psql(ACCOUNTS)
    for node in range(4):
        install(cluster, node, cluster.program)
    cluster.kill(3)
    lost_disks.wipe(cluster, 3)
    settings = cluster.folder / "node3.toml"
    settings.write_text(f"borrowing = true\n{settings.read_text()}")
    assert cluster.start_node(3).wait() == 1
    assert "needs cluster version 6" in log_of(cluster, 3)
    wait_until(lambda: baton("raise-version", "--dir", cluster.folder).returncode == 0, "raised")
    cluster.start_node(3)
    cluster.wait_until_all_serve()
    assert cluster.rows(TOTAL, 3) == [(200000, 20000000)]


def test_init_gives_it_no_vote_and_no_member_of_etcd(baton, tmp_path):
    names = ["cache", "a", "b", "c"]
    done = baton("init", "--dir", tmp_path, "--borrowing-replica=cache",
                 *(f"{name}=127.0.0.{number}" for number, name in enumerate(names, 1)))
    assert done.returncode == 0, done.stderr
    settings = {name: tomllib.loads((tmp_path / name / "baton/baton.toml").read_text())
                for name in names}
    assert [name for name in names if settings[name].get("borrowing")] == ["cache"]
    assert settings["cache"]["cluster"]["first_voters"] == ["a", "b", "c"]
    assert not (tmp_path / "cache" / "etcd").exists()
