"""A replica that has to replace its data ends its readers with a conflict error."""

import contextlib
import os
import select
import shutil

from harness import paused, wait_until


def test_a_reader_gets_a_conflict_when_its_replica_replaces_its_data(start_cluster, baton):
    cluster = start_cluster(replicas=3)
    cluster.kill(2)
    cluster.psql("CREATE TABLE lost (n int)")
    cluster.wait_for_replicas()
    with contextlib.closing(cluster.connect(3)) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE lost")
        replica = cluster.status()[3]["pid"]
        cluster.kill(0, 1)
        with paused(replica):  # So that the recovery goes on without what it has.
            for node in range(3):
                if node != 2:
                    shutil.rmtree(cluster.folder / f"node{node}")
                cluster.start_node(node)
            wait_until(lambda: all("recover" in node["detail"] for node in cluster.status()[:3]),
                       "the cluster is shut")
            assert baton("recover", "--dir", cluster.folder, "--trust", "node2").returncode == 0
        # libpq drops the SQLSTATE of an error that is followed at once by the connection's end.
        wait_until(lambda: select.select([reader], [], [], 0)[0], "the session is told")
        error = os.read(reader.fileno(), 1000)
    assert b"\0C40001\0" in error and b"conflict with recovery" in error
