"""A switchover with no target goes to a voter that is there."""

from harness import wait_until


def test_it_passes_over_one_that_has_just_died(cluster, baton):
    wait_until(lambda: not cluster.status()[0]["unprotected"], "the primary has heard from both")
    cluster.kill(1)
    done = baton("switchover", "--dir", cluster.folder)
    assert done.stdout == "node2 is the primary\n", done.stderr
