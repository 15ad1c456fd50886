"""Forced promotions that miss one another, and recoveries beside a standby."""

import contextlib
import shutil
import subprocess

import pytest
from etcd_faults import Detour, Etcd
from harness import wait_until
from test_rebuilt_region import cut_off
from test_standby import (add_row, check_equal, fresh_rows, is_shut, pair_with,  # noqa: F401
                          promote, refusal_of, regions, wait_until_following, without_etcd)

DRAW = "SELECT nextval('t_n_seq'), nextval('wide')"
NEXT_ID = "SELECT pg_current_xact_id()::text::bigint"


def start_nodes(region, *nodes):
    nodes = nodes or (0, 1, 2)
    for node in nodes:
        region.start_node(node)
    wait_until(lambda: all(region.status()[node]["partner"] for node in nodes), "they have joined")


def interrupt_promotion(region):
    """Ends the command when the partner has offered the turn, and it is about to take that."""
    with Detour(region) as detour:
        with subprocess.Popen([region.program, "promote", "--dir", region.folder]) as command:
            try:
                wait_until(lambda: detour.held, "it tries to take the turn")
            finally:
                command.kill()


@pytest.mark.parametrize("offers", [1, 2])
def test_the_winner_gives_no_sequence_value_of_the_loser(regions, baton, offers):  # noqa: F811
    winner, loser = reversed(regions)
    loser.psql("CREATE SEQUENCE wide")
    check_equal(loser, winner)
    for _ in range(offers):
        interrupt_promotion(winner)
        winner, loser = loser, winner
    with contextlib.ExitStack() as later, contextlib.ExitStack() as sooner:
        sooner.enter_context(cut_off(loser))
        promote(baton, winner, "--force")
        first, = winner.rows(DRAW)
        (first_id,), = winner.rows(NEXT_ID)
        later.enter_context(cut_off(winner))
        sooner.close()
        promote(baton, loser, "--force")
        lost, = loser.rows(DRAW)
        (lost_id,), = loser.rows(NEXT_ID)
    assert first[0] > lost[0] + 50_000_000 and first[1] > lost[1] + 500_000_000
    assert (first_id >> 32) % 2 != (lost_id >> 32) % 2


@pytest.mark.parametrize("stands_down", [True, False], ids=["having_heard", "unheard"])
def test_the_old_region_is_forced_past_all_that_the_other_gave(regions, baton,  # noqa: F811
                                                               stands_down):
    east, west = regions
    check_equal(east, west)
    east.kill(0, 1, 2)
    promote(baton, west, "--force")
    (lost,), = west.rows("SELECT setval('t_n_seq', nextval('t_n_seq') + 50000000)")
    (lost_id,), = west.rows(NEXT_ID)
    west.kill(0, 1, 2)
    with contextlib.nullcontext() if stands_down else without_etcd(west):
        start_nodes(east)
        wait_until(lambda: all(node["is_standby"] for node in east.status()) if stands_down
                   else is_shut(east), "it takes no writes")
        promote(baton, east, "--force")
        assert add_row(east) > lost and east.rows(NEXT_ID)[0][0] > lost_id
    start_nodes(west)
    check_equal(east, west)


def test_so_is_one_that_has_gone_on_without_a_lease(regions, baton):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    with contextlib.ExitStack() as lost:
        with cut_off(east):
            promote(baton, west, "--force")
            given = add_row(west)
            west.kill(0, 1, 2)
            lost.enter_context(without_etcd(west))
        baton("reopen", "--dir", east.folder)
        promote(baton, east, "--force")
        assert add_row(east) > given


def test_a_log_that_was_given_up_does_not_win_by_its_higher_epoch(regions, baton):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    east.kill(0, 1, 2)
    promote(baton, west, "--force")
    kept = add_row(west)
    own = Etcd(east)
    own.put("record", own.get("record") | {"spent": Etcd(west).get("record")["epoch"] + 1000})
    with cut_off(west):
        start_nodes(east)
        assert baton("reopen", "--dir", east.folder).returncode == 0
        east.psql("INSERT INTO t VALUES (-1)")
        for node in range(3):
            assert -1 in fresh_rows(east, node)
        east.kill(0, 1, 2)
    shutil.rmtree(east.folder / "node0")
    start_nodes(east, 0)
    wait_until(lambda: east.status()[0]["is_standby"] and east.status()[0]["current"]
               and east.status()[0]["serving"], "one voter has the other region's log")
    assert fresh_rows(east, 0) == [1, kept]
    west.kill(0, 1, 2)
    start_nodes(east, 1, 2)
    promote(baton, east, "--force")
    assert fresh_rows(east, None) == [1, kept]
    east.wait_until_all_serve()


def lose_two_disks(region):
    region.kill(0, 1)
    for node in (0, 1):
        shutil.rmtree(region.folder / f"node{node}")


def test_recover_takes_the_commits_that_only_the_standby_has(regions, baton):  # noqa: F811
    east, west = regions
    assert fresh_rows(east, 2) == [1]
    wait_until(lambda: east.switch_over(0), "the first node leads")
    east.kill(2)
    kept = add_row(east)
    check_equal(east, west)
    lose_two_disks(east)
    start_nodes(east, 1, 2)
    done = baton("recover", "--dir", east.folder, "--trust=node2")
    assert done.returncode == 0, done.stderr
    assert fresh_rows(east, None) == [1, kept]
    check_equal(east, west)
    assert not list(west.folder.glob("node*/given-up-*"))


def test_recover_opens_a_region_after_reopen_has_returned(regions, baton):  # noqa: F811
    east, west = regions
    assert fresh_rows(east, 2) == [1]
    west.stop()
    lose_two_disks(east)
    east.kill(2)
    start_nodes(east)
    assert "baton recover" in refusal_of(baton, east, "reopen")
    done = baton("recover", "--dir", east.folder, "--trust=node2")
    assert done.returncode == 0 and "cannot be asked" in done.stderr, done.stderr
    add_row(east)
