"""Voters that skipped log under release 0.4.0."""

import test_probation
from expected import bug, known_issue
from harness import wait_until
from test_probation import copy_folder, first_total, skip_without_proof, upgrade, verdict

old = test_probation.old


@known_issue("A voter that has skipped log can become the primary for as long as it runs 0.4.0")
def test_a_damaged_voter_of_the_previous_release_does_not_lead(old, build):
    skip_without_proof(old, 2)
    upgrade(old, build, 1)
    assert verdict(old, 1) == "waits"
    wait_until(lambda: not old.status()[0]["unprotected"], "the primary has heard from both")
    wait_until(lambda: old.switch_over(2), "node2 leads")
    with bug():
        assert first_total(old, old.primary()) == 2


@known_issue("Two voters that lack the same log from 0.4.0 open without it, if they are upgraded "
             "while the third is down")
def test_two_voters_with_the_same_damage_give_no_wrong_answer(old, build):
    skip_without_proof(old, 2)
    copy_folder(old, 2, 1)
    wait_until(lambda: old.switch_over(2), "node2 leads")
    old.kill(0)
    upgrade(old, build, 1)
    wait_until(lambda: old.status()[1]["trusted"], "node1 has caught up")
    upgrade(old, build, 2)
    total = first_total(old, 2)
    with bug():
        assert total == 2
