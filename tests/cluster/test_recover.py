"""What was handed out before `baton recover` gave up commits is never matched to other commits."""

import fcntl
import shutil
import socket
import subprocess
import time

import psycopg
import psycopg2
import pytest
from consumer import Consumer, parse_position
from etcd_faults import Detour, Etcd
from harness import PATIENCE_SECONDS, wait_until
from lost_disks import begin_recover


def insert(cluster, first, last):
    """One commit each. Returns the last one's position."""
    with cluster.connect() as session:
        for row in range(first, last + 1):
            session.execute(f"INSERT INTO t VALUES ({row})")
        return session.execute("SHOW baton.commit_lsn").fetchone()[0]


def lose_two_disks(cluster):
    cluster.kill(0, 1)
    for node in (0, 1):
        shutil.rmtree(cluster.folder / f"node{node}")
    for node in range(3):
        cluster.start_node(node)
    wait_until(lambda: "recover" in cluster.status()[2]["detail"], "the cluster is shut")


def test_old_tokens_positions_and_slots_are_refused(cluster, baton):
    cluster.psql("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
    cluster.psql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    kept = insert(cluster, 0, 0)
    cluster.wait_for_replicas()
    wait_until(lambda: len({node["durable"] for node in cluster.status()}) == 1, "all have it")
    cluster.kill(2)
    lost = insert(cluster, 1, 200)
    (token,), = cluster.rows("SELECT pg_export_snapshot()")
    lose_two_disks(cluster)
    assert baton("recover", "--dir", cluster.folder, "--trust", "node2").returncode == 0
    cluster.wait_until_all_serve()

    holder = cluster.connect()
    holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
    cluster.psql("SELECT pg_create_logical_replication_slot('fresh', 'pgoutput')")
    newest = insert(cluster, 1001, 1400)
    for node in (0, 1):
        with cluster.connect(node) as session:
            for position in (kept, newest):
                session.execute(f"WAIT FOR LSN '{position}'")
            assert session.execute("SELECT count(*) FROM t").fetchone() == (401,)
            assert session.execute(f"SELECT pg_last_wal_replay_lsn() >= '{newest}'").fetchone()[0]
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="given up"):
                session.execute(f"WAIT FOR LSN '{lost}'")
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            with pytest.raises(psycopg.errors.InvalidParameterValue, match="given up"):
                session.execute(f"SET TRANSACTION SNAPSHOT '{token}'")
            session.execute("ROLLBACK")

    for call in ("pg_logical_emit_message(false, 'a', 'b')", "baton_snapshot_position()",
                 "pg_logical_emit_message(true, 'a', 'b')"):
        assert cluster.rows(f"SELECT {call} >= '{newest}'") == [(True,)]

    peek = ("SELECT max(lsn)::text FROM pg_logical_slot_peek_binary_changes("
            "'{}', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')")
    assert cluster.rows(peek.format("fresh")) == [(newest,)]
    assert cluster.rows("SELECT slot_name, wal_status FROM pg_replication_slots ORDER BY 1") == [
        ("fresh", "reserved"), ("s", "reserved")]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="recovered"):
        cluster.rows(peek.format("s"))
    for slot in ("s", "fresh"):
        with Consumer(cluster.cluster(), cluster.address()) as consumer:
            with pytest.raises(psycopg2.Error, match="given up"):
                consumer.start(slot, "p", parse_position(lost))
    with Consumer(cluster.cluster(), cluster.address()) as consumer:
        consumer.start("fresh", "p", parse_position(newest) - 1)
        assert wait_until(consumer.poll, "a commit arrives").end == parse_position(newest)


def test_no_transaction_id_or_sequence_value_is_given_again(cluster, baton):
    def pay(ending="COMMIT"):
        with cluster.connect() as session:
            session.execute("BEGIN")
            given = session.execute("INSERT INTO t DEFAULT VALUES RETURNING id, nextval('down'), "
                                    "pg_current_xact_id()::text::bigint").fetchone()
            session.execute(ending)
        return given

    def fates(node, *payments):
        return [cluster.rows(f"SELECT pg_xact_status('{xid}')", node)[0][0] for *_, xid in payments]

    cluster.psql("CREATE TABLE t (id serial); CREATE SEQUENCE down INCREMENT -1;"
                 "CREATE SEQUENCE unused")
    kept, undone = pay(), pay("ROLLBACK")
    insert(cluster, 0, 0)
    cluster.wait_for_replicas()
    wait_until(lambda: len({node["durable"] for node in cluster.status()}) == 1, "all have it")
    cluster.kill(2)
    cluster.psql("SELECT nextval('t_id_seq'), nextval('down'), nextval('unused') "
                 "FROM generate_series(1, 1000)")
    lost = pay()
    lose_two_disks(cluster)
    assert baton("recover", "--dir", cluster.folder, "--trust", "node2").returncode == 0
    cluster.wait_until_all_serve()

    first = pay()
    assert first[0] > lost[0] and first[1] < lost[1] and first[2] > lost[2]
    pay("ROLLBACK")
    cluster.psql("CREATE SEQUENCE fresh")
    cluster.wait_for_replicas()
    for node in range(3):
        cluster.psql("CHECKPOINT", node)
    cluster.kill(0, 1, 2)
    for node in range(3):
        cluster.start_node(node)
    cluster.wait_until_all_serve()
    assert first[0] < pay()[0] < first[0] + 1000, "it skips once"
    assert cluster.rows("SELECT nextval('fresh'), nextval('unused') > 1000") == [(1, True)]
    for node in range(3):
        assert fates(node, kept, undone, lost, first) == ["committed", "aborted", "aborted",
                                                          "committed"]


def test_recover_takes_the_commits_that_only_page_servers_have_left(start_cluster, baton):
    cluster = start_cluster(memory="32MB", options=["--page-servers=2"])
    cluster.psql("CREATE TABLE t (id int)")
    cluster.kill(2)
    insert(cluster, 1, 10)
    saved = cluster.status()[0]["saved"]
    wait_until(lambda: cluster.status()[3]["saved"] >= saved, "a page server has the commits")
    lose_two_disks(cluster)
    assert baton("recover", "--dir", cluster.folder, "--trust", "node2").returncode == 0
    cluster.wait_until_all_serve()
    assert cluster.rows("SELECT count(*) FROM t") == [(10,)]


def test_a_node_that_was_down_for_recover_sets_its_commits_aside(start_cluster, baton, tmp_path):
    cluster = start_cluster(replicas=3)
    cluster.psql("CREATE TABLE t (id int)")
    cluster.wait_for_replicas()
    wait_until(lambda: len({node["durable"] for node in cluster.status()}) == 1, "all have it")
    cluster.kill(2)
    insert(cluster, 1, 10)
    cluster.wait_for_replicas()
    cluster.psql("CHECKPOINT", node=3)
    cluster.kill(3)
    lose_two_disks(cluster)
    recovered = baton("recover", "--dir", cluster.folder, "--trust", "node2")
    cluster.start_node(3)
    cluster.wait_until_all_serve()
    assert cluster.rows("SELECT count(*) FROM t", 3) == [(0,)]
    aside, = (cluster.folder / "node3").glob("given-up-*")
    assert "node3 is down" in recovered.stderr
    (tmp_path / "cluster1").mkdir(mode=0o700)
    aside.rename(tmp_path / "cluster1/node0")
    assert start_cluster(replicas=0).rows("SELECT count(*) FROM t") == [(10,)]


def test_recover_reaches_a_voter_that_starts_while_it_runs(cluster):
    def enrol(node):
        log = cluster.folder / f"node{node}.log"
        before = log.read_text().count("with voters")
        cluster.start_node(node)
        wait_until(lambda: log.read_text().count("with voters") > before, "it has read etcd")

    cluster.psql("CREATE TABLE t AS SELECT 1 AS n")
    cluster.wait_for_replicas()
    cluster.psql("CHECKPOINT", 2)
    cluster.kill(0, 1, 2)
    for node in (0, 1):
        shutil.rmtree(cluster.folder / f"node{node}")
    with min((cluster.folder / "node2/pages").glob("0*")).open() as pages:
        fcntl.flock(pages, fcntl.LOCK_EX)  # It cannot open its data, so the command waits.
        enrol(2)
        recover = subprocess.Popen([cluster.program, "recover", "--trust=node2", "--config",
                                    cluster.folder / "node2.toml"])
        time.sleep(1)  # For it to read where the nodes were.
        enrol(1)
    assert recover.wait() == 0
    assert cluster.rows("TABLE t") == [(1,)]


@pytest.fixture
def recover_while_node1_dies(start_cluster):
    """The command has heard it by then, and has yet to vouch for any disk."""
    cluster = start_cluster(replicas=3)
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n")
    cluster.wait_for_replicas()
    wait_until(lambda: len({node["durable"] for node in cluster.status()}) == 1, "all have it")
    wait_until(lambda: Etcd(cluster).get("note")["end"] >= cluster.status()[2]["saved"], "noted")
    cluster.kill(2, 3)
    lose_two_disks(cluster)
    wait_until(lambda: all("recover" in node["detail"] for node in cluster.status()[:3]), "all up")
    victim = cluster.restarted[1]

    def run(trusted):
        """The command asks each member for a status and then for its log. Node 3 holds it up."""
        with socket.create_server(("127.0.0.1", 0)) as stand_in:
            etcd = Etcd(cluster)
            etcd.put("members/node3",
                     etcd.get("members/node3") | {"peer_port": stand_in.getsockname()[1]})
            command = subprocess.Popen(
                [cluster.program, "recover", "--config", cluster.folder / "node2.toml", "--trust",
                 trusted], stderr=subprocess.PIPE, text=True)
            stand_in.settimeout(PATIENCE_SECONDS)
            stand_in.accept()[0].close()
            with stand_in.accept()[0]:
                time.sleep(0.5)  # For the others to answer.
                victim.kill()
                victim.wait()
        said = command.communicate()[1]
        return cluster, command.returncode, said
    return run


def test_recover_succeeds_if_the_other_voters_can_open(recover_while_node1_dies):
    cluster, status, said = recover_while_node1_dies("node2")
    assert status == 0, said
    assert cluster.rows("TABLE t") == [(1,)]


def test_a_recover_that_fails_leaves_the_cluster_shut(recover_while_node1_dies):
    cluster, status, said = recover_while_node1_dies("node2,node1")
    cluster.start_node(1)
    wait_until(lambda: cluster.with_role("primary")
               or all("empty or old" in node["detail"] for node in cluster.status()[:3]),
               "they have made up their minds")
    assert (status == 0) == bool(cluster.with_role("primary")), said


@pytest.fixture
def shut_behind_detour(cluster):
    """Only direct.toml leads straight to etcd."""
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n")
    cluster.wait_for_replicas()
    wait_until(lambda: len({node["durable"] for node in cluster.status()}) == 1, "all have it")
    shutil.copy(cluster.folder / "node2.toml", cluster.folder / "direct.toml")
    cluster.kill(2)
    with Detour(cluster) as detour:
        lose_two_disks(cluster)
        wait_until(lambda: all("recover" in node["detail"] for node in cluster.status()), "all up")
        yield detour


def test_a_late_proposal_cannot_undo_a_failed_recover(cluster, baton, shut_behind_detour):
    command = ("recover", "--config", cluster.folder / "direct.toml", "--trust", "node2")
    failed = baton(*command)
    assert failed.returncode == 1 and "No commit has been given up" in failed.stderr
    assert not shut_behind_detour.release()

    assert baton(*command).returncode == 0
    assert cluster.rows("TABLE t") == [(1,)]


def test_the_word_of_a_killed_recover_ends_with_it(cluster, baton, shut_behind_detour):
    command = begin_recover(cluster, "node2")
    wait_until(lambda: shut_behind_detour.held, "a voter has asked for an election")
    command.kill()
    command.wait()
    killed_at = time.monotonic()
    wait_until(lambda: all("recover" in node["detail"] for node in cluster.status()), "none asks")
    assert time.monotonic() - killed_at < 25, "the word has only run out"
    shut_behind_detour.holding = False
    baton("recover", "--config", cluster.folder / "direct.toml", "--trust", "node2")
    assert cluster.rows("TABLE t") == [(1,)]


def test_a_killed_recovers_late_proposal_opens_nothing(cluster, shut_behind_detour):
    command = begin_recover(cluster, "node2")
    wait_until(lambda: shut_behind_detour.held, "a voter has asked for an election")
    command.kill()
    command.wait()
    wait_until(lambda: all("recover" in node["detail"] for node in cluster.status()), "none asks")
    epoch = cluster.status()[2]["epoch"]
    assert shut_behind_detour.release()
    wait_until(lambda: all(node["epoch"] > epoch for node in cluster.status()), "all have seen it")
    wait_until(lambda: cluster.with_role("primary") or
               all("recover" in node["detail"] for node in cluster.status()), "it is decided")
    assert not cluster.with_role("primary")
    assert begin_recover(cluster, "node2").wait() == 0
    assert cluster.rows("TABLE t") == [(1,)]


def test_recover_admits_that_it_could_not_stop_a_late_proposal(cluster, baton, shut_behind_detour):
    failed = baton("recover", "--config", cluster.folder / "node2.toml", "--trust", "node2")
    assert failed.returncode == 1 and "may yet open" in failed.stderr
