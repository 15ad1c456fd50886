"""A region that has lost everything, as journal/bugs/a-rebuilt-region-wrote.md explains."""

import contextlib
import shutil
import time

from expected import bug, known_issue
from harness import paused, wait_until
from test_standby import promote, wait_until_following


@known_issue("An old region that is rebuilt from its unchanged settings while the promoted one "
             "cannot reach it opens as a new, empty cluster, and goes on taking writes once it can")
def test_it_stops_once_it_is_reached(cluster, start_cluster, baton):
    cluster.psql("CREATE TABLE t ()")
    standby = start_cluster(2, options=[f"--standby-of={cluster.folder}"])
    wait_until_following(standby)
    cluster.stop()
    for folder in "etcd", "node0", "node1", "node2":
        shutil.rmtree(cluster.folder / folder)
    promote(baton, standby, "--force")
    with contextlib.ExitStack() as stack:
        for node in standby.status():
            stack.enter_context(paused(node["pid"]))
        cluster.start()
    wait_until(lambda: all(node["hears_partner"] for node in standby.status()), "it is reached")
    time.sleep(2)  # A region that hears of a promotion stops in half a second.
    with bug():
        assert cluster.with_role("primary") == []
