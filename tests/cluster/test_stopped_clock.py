"""A primary is deposed while its lease's clock stands still."""

import contextlib
import subprocess
import sys
import time
from pathlib import Path

import psycopg
import pytest
from harness import paused, wait_until


def test_a_deposed_primary_counts_no_deleted_row(cluster, tmp_path):
    stopped, library = tmp_path / "stopped", tmp_path / "clock.so"
    stopped.touch()
    subprocess.run(["cc", "-shared", "-fPIC", f'-DSTOPPED="{stopped}"', "-o", library,
                    Path(__file__).with_name("stopped_clock.c")], check=True)
    cluster.psql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")
    cluster.kill(2)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        sleeper = cluster.start_node(2)
    cluster.wait_until_all_serve()
    wait_until(lambda: cluster.switch_over(2), "node2 leads")
    cluster.wait_until_all_serve()
    others = [node["pid"] for node in cluster.status()[:2]] + [cluster.etcd().pid]
    with contextlib.closing(cluster.connect(2)) as stale, contextlib.ExitStack() as alone:
        leased_at = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
        stale.execute("SET statement_timeout = '5s'; BEGIN; UPDATE t SET n = 1 WHERE id = 2")
        with paused(sleeper.pid):
            cluster.psql("DELETE FROM t WHERE id = 1", node=cluster.primary())
            for pid in others:
                alone.enter_context(paused(pid))
            stopped.write_bytes(leased_at.to_bytes(8, sys.byteorder))
        with pytest.raises(psycopg.OperationalError):
            stale.execute("UPDATE t SET n = 1 WHERE id = 1")
