"""A switch is interrupted, and both regions are forced without hearing of each other."""

import contextlib
import subprocess

import pytest
from etcd_faults import Detour
from expected import bug, known_issue
from harness import wait_until
from test_rebuilt_region import cut_off
from test_standby import check_equal, pair_with, promote, regions  # noqa: F401

DRAW = "SELECT nextval('t_n_seq'), nextval('wide')"


def interrupt_promotion(region):
    """Ends the command when the partner has offered the turn, and it is about to take that."""
    with Detour(region) as detour:
        with subprocess.Popen([region.program, "promote", "--dir", region.folder]) as command:
            try:
                wait_until(lambda: detour.held, "it tries to take the turn")
            finally:
                command.kill()


@known_issue("Two regions that are both forced in an interrupted switch, without hearing of each "
             "other, give the same sequence values")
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
        later.enter_context(cut_off(winner))
        sooner.close()
        promote(baton, loser, "--force")
        lost, = loser.rows(DRAW)
    with bug():
        assert first[0] > lost[0] and first[1] > lost[1]
