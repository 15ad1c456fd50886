"""Nothing can prove that a voter which lost power has its whole log, so its recovery is a loss."""

from pathlib import Path

import psutil
import pytest
from harness import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="baton recover loses every slot, even if it lost no commit")
def test_a_slot_outlives_a_voter_that_loses_power_while_the_primary_is_down(cluster, baton):
    cluster.psql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    memory = psutil.Process(cluster.status()[1]["pid"]).memory_maps()
    cluster.kill(0, 1)
    for each in memory:
        if "baton-receipt" in each.path:
            Path(each.path).unlink()
    cluster.start_node(1)
    wait_until(lambda: "needs node0 too" in cluster.status()[1]["detail"]
               or cluster.with_role("primary"), "the cluster has made up its mind")
    baton("recover", "--dir", cluster.folder, "--trust", "node1,node2")
    assert cluster.rows("SELECT wal_status FROM pg_replication_slots") == [("reserved",)]
