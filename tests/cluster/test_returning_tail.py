"""An old primary's unsaved log comes back, in a recovery that gives up its successor's."""

import shutil
import time

from harness import wait_until


def test_ids_of_the_lost_successor_name_no_commit_of_that_log(cluster, baton):
    def restart_with_only(*intact):
        for node in range(3):
            if node not in intact:
                shutil.rmtree(cluster.folder / f"node{node}", ignore_errors=True)
            cluster.start_node(node)

    pay = "INSERT INTO t VALUES (1) RETURNING pg_current_xact_id()::text"
    cluster.psql(f"CREATE TABLE t (n int); {pay}")
    cluster.switch_over(0)
    sessions = [cluster.connect(0) for _ in range(5)]
    cluster.wait_for_replicas()
    wait_until(lambda: len({node["durable"] for node in cluster.status()}) == 1, "all have it")
    cluster.kill(1, 2)
    for session in sessions:
        session.pgconn.send_query(b"INSERT INTO t VALUES (0)")
    time.sleep(0.5)  # They reach its own disk, unless it has stepped aside first.
    cluster.kill(0)
    old_disk = (cluster.folder / "node0").rename(cluster.folder / "old")

    restart_with_only(1, 2)
    cluster.wait_until_all_serve()
    lost = [cluster.rows(pay)[0][0] for _ in range(10)]
    cluster.kill(0, 1, 2)
    shutil.rmtree(cluster.folder / "node0")
    old_disk.rename(cluster.folder / "node0")
    restart_with_only(0)
    wait_until(lambda: baton("recover", "--dir", cluster.folder, "--trust=node0").returncode == 0,
               "it is recovered")

    assert cluster.rows("SELECT sum(n) FROM t") == [(1,)]
    assert {cluster.rows(f"SELECT pg_xact_status('{xid}')")[0][0] for xid in lost} == {"aborted"}
