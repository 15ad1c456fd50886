#!/usr/bin/python3
"""Measure for how long each kind of fault stops commits, under the night's writers.

A probe on every node commits without pause whenever its node lets it. A trial's figure is the
longest gap between any two acknowledgements. Afterwards every acknowledged probe must be there.
"""

import argparse
import contextlib
import itertools
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import psycopg
from driver import data
from driver.answers import check_every_node
from driver.baton import BatonUp
from driver.cluster import Cluster, Node
from driver.pgbench import pgbench
from driver.processes import ROOT, RunError, run, started

FAULTS = ("kill-primary", "pause-primary", "switchover", "kill-sync", "pause-sync", "kill-replica",
          "none")
ACCOUNTS = 100_000
LOAD_SECONDS = 2  # Before the fault.
WATCH_SECONDS = 1  # After commits resume.
PATIENCE_SECONDS = 120


class Probes:
    def __init__(self, cluster: Cluster):
        self.acknowledged: list[tuple[float, int]] = []  # When, and which.
        self.numbers = itertools.count()
        self.stopping = False
        for node in cluster.nodes:
            threading.Thread(target=self.probe, args=(cluster, node), daemon=True).start()

    def probe(self, cluster: Cluster, node: Node) -> None:
        while not self.stopping:
            with contextlib.suppress(psycopg.OperationalError), cluster.connect(node) as session:
                while not self.stopping:
                    with contextlib.suppress(psycopg.errors.ReadOnlySqlTransaction):
                        number = next(self.numbers)
                        session.execute(f"INSERT INTO probes VALUES ({number})")
                        self.acknowledged.append((time.monotonic(), number))
                    time.sleep(0.003)
            time.sleep(0.01)

    def longest_gap_after(self, start: float) -> float:
        """Call once the fault has struck. Waits for commits to resume, and a while longer."""
        struck = time.monotonic()
        while self.acknowledged[-1][0] < struck + 0.1:
            if time.monotonic() > struck + PATIENCE_SECONDS:
                raise RunError("commits did not resume")
            time.sleep(0.05)
        time.sleep(WATCH_SECONDS)
        times = sorted(at for at, _ in self.acknowledged[-5000:])
        return max(later - at for at, later in itertools.pairwise(times) if later >= start)


def wait_until_all_serve(up: BatonUp) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not all(node["serving"] for node in up.status()):
        if time.monotonic() > deadline:
            raise RunError(f"the cluster did not heal: {up.status()}")
        time.sleep(0.05)


@contextlib.contextmanager
def inflicted(fault: str, up: BatonUp, restarts: contextlib.ExitStack) -> Iterator[None]:
    action, _, role = fault.partition("-")
    victim = next(node for node in up.status() if node["role"] == (role or "primary"))
    if action == "switchover":
        run([up.program, "switchover", "--dir", up.folder])
    elif action != "none":
        os.kill(victim["pid"], signal.SIGKILL if action == "kill" else signal.SIGSTOP)
    try:
        yield
    finally:
        if action == "pause":
            os.kill(victim["pid"], signal.SIGCONT)
    if action == "kill":
        log = restarts.enter_context((up.folder / f"{victim['name']}.log").open("a"))
        command = [up.program, "serve", "--config", up.folder / f"{victim['name']}.toml"]
        restarts.enter_context(started(command, stderr=log, stdout=subprocess.DEVNULL))


def measure(fault: str, options: argparse.Namespace, folder: Path) -> list[float]:
    up = BatonUp(options.baton, folder / "cluster", 3, ["--memory=1GB"])
    writers = [f"--define=accounts={ACCOUNTS}", "--client=64", "--jobs=4", "--time=600",
               *([f"--rate={options.rate}"] if options.rate else []),
               "--file=pipelined/pay.sql@80", "--file=pipelined/hold.sql@10",
               "--file=pipelined/settle.sql@10"]
    gaps = []
    with contextlib.ExitStack() as cleanup:
        up.start()
        cleanup.callback(up.stop)
        cluster = up.cluster()
        data.load(cluster, ACCOUNTS, most_streams=2)
        run(cluster.psql(cluster.primary, "-c", "CREATE TABLE probes (n bigint PRIMARY KEY)"),
            env=cluster.environment)
        probes = Probes(cluster)
        for _ in range(options.trials):
            with pgbench(cluster, cluster.primary, folder / "writers", writers):
                time.sleep(LOAD_SECONDS)
                start = time.monotonic()
                with inflicted(fault, up, cleanup):
                    gaps.append(probes.longest_gap_after(start))
            wait_until_all_serve(up)
            cluster = up.cluster()
        probes.stopping = True
        acknowledged = {number for _, number in list(probes.acknowledged)}
        data.wait_for_replicas(cluster)
        with cluster.connect(cluster.primary) as session:
            lost = acknowledged - {n for n, in session.execute("SELECT n FROM probes")}
        if problems := check_every_node(cluster).problems + [f"lost probe {n}" for n in lost]:
            raise RunError("; ".join(problems))
    return gaps


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", action="append", choices=FAULTS, help="default: each in turn")
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--rate", type=int, default=40_000, help="0 for as fast as they can")
    parser.add_argument("--baton", type=Path, default=ROOT / "build" / "baton")
    options = parser.parse_args()
    print(f"{'fault':<14}{'median ms':>10}{'worst ms':>10}")
    for fault in options.fault or FAULTS:
        with tempfile.TemporaryDirectory() as folder:
            try:
                gaps = measure(fault, options, Path(folder))
            except RunError as error:
                print(f"{fault}: {error}", file=sys.stderr)
                return 1
        print(f"{fault:<14}{statistics.median(gaps) * 1000:>10.0f}{max(gaps) * 1000:>10.0f}",
              flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
