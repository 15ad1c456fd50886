#!/usr/bin/python3
"""Measure how fast a replica replays the night's writes, and how long a crashed node takes to open.

The last of two replicas is held back while the primary takes the transactions, and is then timed
until it shows them all. A Baton replica is stopped outright, so its time includes receiving and
writing the log. A PostgreSQL standby only pauses its replay. With --crash, a lone Baton node is
killed under load instead, and timed until it answers again.
"""

import argparse
import contextlib
import os
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from driver import data
from driver.answers import check_every_node
from driver.baton import BatonUp
from driver.cluster import Cluster, Node
from driver.main import servers
from driver.options import Options, parse_options
from driver.pgbench import writer_arguments
from driver.processes import NIGHT, RunError, run
from driver.usage import cpu_seconds


def write(cluster: Cluster, options: Options, transactions: int) -> None:
    untimed = [each for each in writer_arguments(options, 0) if not each.startswith("--time")]
    run([cluster.program("pgbench"), "-n", "-M", "prepared", *untimed,
         f"--transactions={transactions // options.clients}", cluster.primary.conninfo],
        env=cluster.environment, cwd=NIGHT)


def pid_of(node: Node) -> int:
    if node.pid is None:
        raise RunError("the servers must run on this machine")
    return node.pid


@contextlib.contextmanager
def held_back(cluster: Cluster, replica: Node, engine: str) -> Iterator[None]:
    if engine == "postgres":
        cluster.ask(replica, "SELECT pg_wal_replay_pause()")
        yield
        cluster.ask(replica, "SELECT pg_wal_replay_resume()")
        return
    os.kill(pid_of(replica), signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid_of(replica), signal.SIGCONT)


def time_catching_up(cluster: Cluster, options: Options, transactions: int) -> None:
    replica = cluster.replicas[-1]
    data.wait_for_replicas(cluster)
    with held_back(cluster, replica, options.engine):
        write(cluster, options, transactions)
        cpu = cpu_seconds(pid_of(replica))
    start = time.monotonic()
    data.wait_for_replicas(cluster, poll_seconds=0.01)
    seconds = time.monotonic() - start
    cpu = cpu_seconds(pid_of(replica)) - cpu
    print(f"{transactions / seconds:,.0f} transactions a second, "
          f"{cpu / transactions * 1e6:.2f} us of the replica's CPU each", flush=True)


def check(cluster: Cluster) -> None:
    if problems := check_every_node(cluster).problems:
        raise RunError("; ".join(problems))


def time_replay(options: Options, transactions: int, trials: int) -> None:
    with servers(options) as cluster:
        data.load(cluster, options.accounts, 4, postgres=options.engine == "postgres")
        for _ in range(trials):
            time_catching_up(cluster, options, transactions)
        if options.engine == "baton":  # A standby of PostgreSQL may cancel the check.
            check(cluster)


def time_recovery(options: Options, transactions: int, trials: int) -> None:
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        up = BatonUp(options.build / "baton", Path(folder), 0, [f"--memory={options.memory}"])
        up.start()
        cleanup.callback(up.stop)
        data.load(up.cluster(), options.accounts, 4)
        for _ in range(trials):
            write(up.cluster(), options, transactions)
            os.kill(pid_of(up.cluster().primary), signal.SIGKILL)
            up.stop()
            start = time.monotonic()
            up.start()
            print(f"open after {time.monotonic() - start:.1f} s", flush=True)
        check(up.cluster())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     epilog="Other options are those of run_night.py.")
    parser.add_argument("--crash", action="store_true")
    parser.add_argument("--transactions", type=int, default=1_000_000, help="in each trial")
    parser.add_argument("--trials", type=int, default=3)
    own, others = parser.parse_known_args()
    options = parse_options(["--size=full", "--only=writes", "--replicas=2", *others])
    try:
        (time_recovery if own.crash else time_replay)(options, own.transactions, own.trials)
    except RunError as error:
        print(error, file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
