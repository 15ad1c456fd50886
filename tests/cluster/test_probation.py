"""An upgraded node finds out by itself whether 0.4.0 has left its pages without some log."""

import contextlib
import json
import shutil
import time

import psycopg
import pytest
from etcd_faults import Detour, Etcd, says
from harness import wait_until
from lost_disks import begin_recover, make_durable_everywhere, recover, start, wipe
from payers import Payers
from test_rolling_upgrade import install
from test_skipped_log import skip

REPLACE_AFTER_SECONDS = 10  # For so long a primary waits for a voter that is down.


def leave_an_epoch_unopened(cluster):
    """As a winner does that is deposed during its replay. Afterwards node0 leads."""
    etcd = Etcd(cluster)
    record = etcd.get("record")
    etcd.put("record", record | {"epoch": record["epoch"] + 1, "incarnation": 1})
    wait_until(lambda: cluster.status()[cluster.primary()]["epoch"] > record["epoch"] + 1,
               "a later epoch has opened")
    wait_until(lambda: cluster.switch_over(0), "node0 leads")
    cluster.wait_until_all_serve()


@pytest.fixture
def old(start_cluster, request):
    cluster = start_cluster(getattr(request, "param", 2), memory="32MB", program="baton-0.4.0")
    cluster.psql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
    leave_an_epoch_unopened(cluster)
    return cluster


def skip_without_proof(cluster, node):
    skip(cluster, node, "UPDATE t SET n = 1 WHERE id = 1")
    cluster.psql("UPDATE t SET n = 1 WHERE id = 2")  # The page's position no longer tells.
    cluster.wait_for_replicas()
    cluster.psql("CHECKPOINT", node)  # Or it could after a crash.


def upgrade(cluster, build, *nodes):
    """Stops every node, and starts these with the new program."""
    cluster.kill(*(node for node, status in enumerate(cluster.status()) if status["pid"]))
    cluster.program = build / "baton"
    start(cluster, *nodes)


def upgrade_without_node2(cluster, build):
    upgrade(cluster, build, 0, 1)
    says(cluster, 0, "detail", "recover")
    assert recover(cluster, "node0,node1")[0]


def elected(cluster):
    return int(Etcd(cluster).get("record")["primary"].removeprefix("node"))


def first_total(cluster, node):
    def ask():
        assert not cluster.bug_reports()
        try:
            return cluster.rows("SELECT sum(n) FROM t", node)
        except psycopg.OperationalError:
            return None

    return wait_until(ask, f"node{node} answers")[0][0]


def set_aside(cluster):
    return [each.parent.name for each in cluster.folder.glob("node*/given-up-*")]


def replace_folder(cluster, node):
    """As the runbook says, for the node that is wrong."""
    cluster.kill(node)
    wipe(cluster, node)
    cluster.start_node(node)


def copy_folder(cluster, source, target):
    """As a copy by 0.4.0 does, of which nothing keeps a record."""
    make_durable_everywhere(cluster)
    cluster.kill(source, target)
    theirs, ours = (cluster.folder / f"node{node}" for node in (source, target))
    for name in "log", "pages":
        shutil.rmtree(ours / name)
        shutil.copytree(theirs / name, ours / name)
    shutil.copy(theirs / "checkpoint", ours)
    for node in source, target:
        cluster.start_node(node)
    cluster.wait_until_all_serve()


def verdict(cluster, node):
    def ask():
        status = cluster.status()[node]
        return ("serves" if status["serving"] else "gives up" if set_aside(cluster)
                else "waits" if "its pages differ" in status["detail"] else None)

    return wait_until(ask, f"node{node} has compared its pages")


def test_a_node_that_skipped_log_gives_no_wrong_answer(old, build):
    skip(old, 2, "UPDATE t SET n = 1")
    assert first_total(old, 2) == 0
    upgrade(old, build, 0, 1, 2)
    assert first_total(old, 2) == 2
    assert set_aside(old) == ["node2"]


def test_one_that_is_elected_does_not_open_while_a_voter_differs(old, build):
    skip_without_proof(old, 2)
    wait_until(lambda: old.switch_over(2), "node2 leads, and so wins among equal logs")
    make_durable_everywhere(old)
    upgrade(old, build, 1, 2)
    says(old, 2, "detail", "recover")
    command = begin_recover(old, "node1,node2")
    says(old, 1, "detail", "its pages differ from those of node2")
    says(old, 2, "detail", "its pages differ from those of node1")
    command.kill()
    assert not any(node["serving"] for node in old.status()) and not set_aside(old)
    old.start_node(0)
    says(old, 2, "detail", "its pages differ from those of node0 and node1")
    assert [verdict(old, node) for node in range(3)] == ["waits"] * 3
    replace_folder(old, 2)
    assert [first_total(old, node) for node in (2, 1, 0)] == [2, 2, 2]
    assert not set_aside(old)


def test_an_operator_can_read_a_copy_of_a_node_that_waits(old, build, start_cluster, tmp_path):
    """As the runbook says."""
    skip_without_proof(old, 2)
    upgrade(old, build, 0, 1, 2)
    assert verdict(old, 2) == "waits"
    old.kill(2)
    copy = shutil.copytree(old.folder / "node2", tmp_path / "cluster1/node0")
    (copy / "identity.copy").unlink()
    identity = json.loads((copy / "identity").read_text())
    (copy / "identity").write_text(json.dumps(identity | {"cluster": ""}))
    assert start_cluster(replicas=0).rows("SELECT sum(n) FROM t") == [(1,)]


def leave_node2_behind_log_that_does_not_fit(cluster):
    skip(cluster, 2, "INSERT INTO t SELECT generate_series(3, 9), 0")
    cluster.kill(2)
    cluster.psql("UPDATE t SET n = 1 WHERE id = 9")


def refuses_a_copy(cluster, node):
    return "may be the ones that lack log" in (cluster.folder / f"node{node}.log").read_text()


def test_one_that_the_log_no_longer_fits_stays_shut_until_its_folder_is_replaced(old, build):
    leave_node2_behind_log_that_does_not_fit(old)
    upgrade_without_node2(old, build)
    assert [first_total(old, node) for node in (0, 1)] == [1, 1]
    old.start_node(2)
    wait_until(lambda: refuses_a_copy(old, 2), "it refuses a copy")
    assert not old.status()[2]["serving"] and not set_aside(old)
    replace_folder(old, 2)
    assert first_total(old, 2) == 1
    assert not set_aside(old)


def test_one_that_the_log_no_longer_fits_is_upgraded_at_once_with_the_others(old, build):
    """It has proof against itself only if it compares its pages before it meets that log."""
    leave_node2_behind_log_that_does_not_fit(old)
    upgrade(old, build, 0, 1, 2)
    wait_until(lambda: refuses_a_copy(old, 2) or set_aside(old), "it has found the difference")
    had_proof = bool(set_aside(old))
    if not had_proof:
        assert not old.status()[2]["serving"]
        replace_folder(old, 2)
    assert [first_total(old, node) for node in (2, 1, 0)] == [1, 1, 1]
    assert set_aside(old) == (["node2"] if had_proof else [])


@pytest.mark.parametrize("is_cleared", [False, True])
def test_a_sound_node_keeps_its_data_if_one_that_skipped_has_led(old, build, is_cleared):
    if is_cleared:
        install(old, 1, build / "baton-0.5.0")
    skip(old, 2, "INSERT INTO t VALUES (0, 0)")
    wait_until(lambda: old.switch_over(2), "node2 leads")
    make_durable_everywhere(old)
    before = old.status()[2]["durable"]
    with contextlib.closing(old.connect(2)) as session:
        old.kill(0, 1)  # They would end at this change, which is in the best log afterwards.
        session.pgconn.send_query(b"UPDATE t SET n = 1 WHERE id = 2")
        wait_until(lambda: old.status()[2]["durable"] != before, "node2 has the change")
        upgrade(old, build, 0, 1, 2)
    says(old, 1, "detail", "does not fit")
    wait_until(lambda: refuses_a_copy(old, 1), "it refuses a copy")
    assert not old.bug_reports() and not set_aside(old)


def test_sound_nodes_are_cleared_while_their_pages_change(old, build):
    old.load_night(20_000)
    upgrade(old, build, 0, 1)
    says(old, 0, "detail", "recover")
    assert recover(old, "node0,node1")[0]
    with Payers(old, 20_000, sessions=4) as payers:
        payers.wait_for(50)
        old.start_node(2)
        old.wait_until_all_serve()
        for node in range(3):
            assert "pages are sound" in (old.folder / f"node{node}.log").read_text()
    payers.check()
    assert not set_aside(old)
    assert not any("differ" in log.read_text() for log in old.folder.glob("node*.log"))


def test_a_copy_is_no_second_witness_for_its_source(old, build):
    skip_without_proof(old, 2)
    wait_until(lambda: old.switch_over(2), "node2 leads")
    make_durable_everywhere(old)
    old.kill(0)
    (old.folder / "node0/checkpoint").write_bytes(b"damaged!" * 1024)
    old.start_node(0)
    wait_until(lambda: "with a copy from node2" in (old.folder / "node0.log").read_text(),
               "node0 takes a copy")
    old.wait_until_all_serve()
    upgrade(old, build, 0, 1, 2)
    for node in 0, 1, 2:
        says(old, node, "detail", "its pages differ")
    assert not any(node["cleared"] for node in old.status()) and not set_aside(old)


def test_two_voters_with_the_same_damage_do_not_outvote_the_third(old, build):
    skip_without_proof(old, 2)
    copy_folder(old, 2, 1)
    wait_until(lambda: old.switch_over(2), "node2 leads, and so wins among equal logs")
    make_durable_everywhere(old)
    upgrade(old, build, 0, 1, 2)
    assert [verdict(old, node) for node in range(3)] == ["waits"] * 3
    old.kill(1, 2)
    wipe(old, 1, 2)
    start(old, 1, 2)
    says(old, 1, "detail", "recover")
    begin_recover(old, "node0")
    assert [first_total(old, node) for node in range(3)] == [2, 2, 2]


def test_two_whose_pages_are_older_are_both_copied(old, build):
    skip(old, 2, "UPDATE t SET n = 1")
    copy_folder(old, 2, 1)
    upgrade(old, build, 0, 1, 2)
    assert [first_total(old, node) for node in (1, 2)] == [2, 2]


def checkpoint_everywhere(cluster):
    """So that after a restart they have one position to compare at, even without a primary."""
    cluster.wait_for_replicas()
    for node in range(3):
        cluster.psql("CHECKPOINT", node)


@contextlib.contextmanager
def upgraded_with_proof_before_the_election(cluster, build, *wrong):
    """The election goes on as the block begins, once these nodes know that they lack log."""
    def has_proof(node):
        said = (cluster.folder / f"node{node}.log").read_text()
        return "this node's pages lack log" in said or "this node's rows differ" in said

    with Detour(cluster) as detour:
        upgrade(cluster, build, 0, 1, 2)
        wait_until(lambda: all(map(has_proof, wrong)), "they know that their pages lack log")
        assert not any(node["serving"] for node in cluster.status())
        detour.holding = False
        yield


def test_two_whose_pages_are_older_keep_their_votes_until_the_third_has_won(old, build):
    skip(old, 2, "UPDATE t SET n = 1")
    copy_folder(old, 2, 1)
    checkpoint_everywhere(old)
    with upgraded_with_proof_before_the_election(old, build, 1, 2):
        assert [first_total(old, node) for node in (1, 2, 0)] == [2, 2, 2]
    assert sorted(set_aside(old)) == ["node1", "node2"]


def test_one_that_has_proof_is_copied_though_the_winners_log_does_not_fit(old, build):
    skip(old, 2, "INSERT INTO t SELECT generate_series(3, 9), 0")
    checkpoint_everywhere(old)
    before = old.status()[0]["durable"]
    with contextlib.closing(old.connect(0)) as session:
        old.kill(1, 2)
        session.pgconn.send_query(b"UPDATE t SET n = 1 WHERE id = 9")
        wait_until(lambda: old.status()[0]["durable"] != before, "node0 has the change")
        with upgraded_with_proof_before_the_election(old, build, 2):
            assert first_total(old, 2) == first_total(old, 0)
    assert set_aside(old) == ["node2"]


def test_a_third_that_was_away_keeps_its_data_and_holds_up_no_failover(old, build):
    skip_without_proof(old, 2)
    make_durable_everywhere(old)
    old.kill(2)
    upgrade_without_node2(old, build)
    assert [first_total(old, node) for node in (0, 1)] == [2, 2]
    old.start_node(2)
    assert verdict(old, 2) == "waits"

    primary = old.primary()
    old.kill(1 - primary)
    old.psql("UPDATE t SET n = 5")  # So node2 has the best log.
    old.kill(primary)
    old.start_node(1 - primary)
    assert old.rows("SELECT sum(n) FROM t") == [(10,)]
    assert verdict(old, 2) == "waits"


def test_no_switchover_goes_to_a_node_that_has_yet_to_pass(old, build):
    skip_without_proof(old, 2)
    make_durable_everywhere(old)
    upgrade_without_node2(old, build)
    old.start_node(2)
    says(old, 2, "detail", "its pages differ")
    primary = old.primary()
    wait_until(lambda: not old.status()[primary]["unprotected"], "the primary has heard from it")
    assert not old.switch_over(2)
    assert old.run(old.program, "switchover", "--dir", old.folder) == (
        f"node{1 - primary} is the primary\n")


@pytest.mark.parametrize("old, ending", [(2, "recover"), (3, "third")], indirect=["old"])
def test_two_voters_with_the_same_damage_wait_for_the_third_or_an_operator(old, build, ending):
    """They forget what they have seen of the third by restarting in turn, so both stay trusted."""
    skip_without_proof(old, 2)
    copy_folder(old, 2, 1)
    wait_until(lambda: old.switch_over(2), "node2 leads, and so wins among equal logs")
    make_durable_everywhere(old)
    upgrade(old, build, *range(old.replicas + 1))
    assert [verdict(old, node) for node in range(3)] == ["waits"] * 3
    old.kill(0)
    for node in sorted((1, 2), key=lambda node: node == elected(old)):
        wait_until(lambda: all(each["trusted"] for each in old.status()[1:3]), "both are trusted")
        old.kill(node)
        old.start_node(node)
    for node in 1, 2:
        says(old, node, "detail", "waiting for every voter")
    wait_until(lambda: old.status()[elected(old)]["role"] == "primary", "one is elected")
    time.sleep(REPLACE_AFTER_SECONDS + 2)  # That nothing happens is the point.
    assert not any(node["serving"] for node in old.status())
    assert Etcd(old).get("record")["voters"] == ["node0", "node1", "node2"]
    if ending == "recover":
        assert recover(old, "node1,node2")[0]
        assert first_total(old, 2) == 1
    else:
        old.start_node(0)
        says(old, elected(old), "detail", "its pages differ from those of node0")
