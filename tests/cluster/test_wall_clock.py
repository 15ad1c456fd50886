"""Setting a node's wall clock changes only what now() returns."""

import subprocess

import pytest
from harness import wait_until

RACING_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t which, struct timespec* time) {
  static _Atomic long readings;
  const int status = syscall(SYS_clock_gettime, which, time);
  time->tv_sec += which == CLOCK_REALTIME && access(RACING, F_OK) == 0 ? ++readings * 3600 : 0;
  return status;
}"""


def test_a_jump_of_the_wall_clock_times_no_statement_out(cluster, tmp_path):
    library, racing = tmp_path / "clock.so", tmp_path / "racing"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DRACING="{racing}"', "-xc", "-", "-o", library],
                   input=RACING_CLOCK, text=True, check=True)
    cluster.psql("CREATE SEQUENCE s")
    cluster.kill(2)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        cluster.start_node(2)
    cluster.wait_until_all_serve()
    wait_until(lambda: cluster.switch_over(2), "node 2 is the primary")
    cluster.wait_until_all_serve()
    with cluster.connect(2) as session:
        session.execute("SET statement_timeout = '10min'")
        racing.touch()
        for number in range(1, 50):  # Each reply waits until its log is saved.
            assert session.execute("SELECT setval('s', %s)", [number]).fetchone() == (number,)
    racing.unlink()
