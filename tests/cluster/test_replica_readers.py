"""What happens to a report on a replica when something goes wrong around it."""

import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import paused, wait_until


def test_a_jump_of_the_primary_s_clock_ends_no_lease(start_cluster, tmp_path):
    cluster = start_cluster(replicas=3)
    missed = tmp_path / "missed"
    missed.write_bytes(bytes(8))
    subprocess.run(["cc", "-shared", "-fPIC", f'-DMISSED="{missed}"', "-DHIDDEN=1",
                    "-o", tmp_path / "clock.so", Path(__file__).with_name("suspended_clock.c")],
                   check=True)
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n")
    cluster.kill(2)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(tmp_path / "clock.so"))
        cluster.start_node(2)
    cluster.wait_until_all_serve()
    wait_until(lambda: cluster.switch_over(2), "node 2 is the primary")
    cluster.wait_until_all_serve()
    cluster.wait_for_replicas()
    with cluster.connect(3) as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
        with paused(cluster.status()[3]["pid"]):
            cluster.psql("UPDATE t SET n = 2", node=2)
            with missed.open("r+b") as file:
                file.write((-120 * 10**9).to_bytes(8, sys.byteorder, signed=True))
            time.sleep(3)  # Leases are looked at each second.
        assert "has not reported" not in (cluster.folder / "node2.log").read_text()
        assert report.execute("TABLE t").fetchall() == [(1,)]
