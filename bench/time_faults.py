#!/usr/bin/python3
"""Measure for how long each kind of fault stops commits, under the night's writers.

A fault of the primary is timed by probes that commit without pause, and log in again wherever
writes are taken: the figure is the longest gap between two acknowledgements. Any other fault is
timed from pgbench's log, until the node has caught up again: the figures are the longest gap, and
the slowest transaction with its wait to start. Afterwards every acknowledged probe must be there.
"""

import argparse
import contextlib
import dataclasses
import itertools
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psycopg
from driver import data
from driver.answers import check_every_node
from driver.baton import BatonUp
from driver.cluster import Cluster, Node
from driver.pgbench import Pgbench, pgbench, read_logs
from driver.processes import ROOT, RunError, run, started

FAULTS = ("kill-primary", "pause-primary", "switchover", "kill-sync", "pause-sync", "kill-replica",
          "pause-replica", "join-replica", "none")
AWAY_SECONDS = 1.5  # For a replica.
PATIENCE_SECONDS = 120


@dataclasses.dataclass
class Trial:
    rate: float  # In the second before the fault.
    gap: float
    slowest: float | None = None


class Probes:
    """One for each node, so a silent node's connection does not keep them from the next primary."""

    def __init__(self) -> None:
        self.acknowledged: list[tuple[float, int]] = []  # When, and which.
        self.numbers = itertools.count()

    @contextlib.contextmanager
    def running(self, cluster: Cluster) -> Iterator[None]:
        stop = threading.Event()
        for node in cluster.nodes:
            threading.Thread(target=self.probe, args=(cluster, node, stop), daemon=True).start()
        try:
            yield
        finally:
            stop.set()

    def probe(self, cluster: Cluster, node: Node, stop: threading.Event) -> None:
        refusals = (psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction)
        while not stop.wait(0.02):
            with contextlib.suppress(*refusals), cluster.connect(node) as session:
                while not stop.wait(0.003):
                    number = next(self.numbers)
                    session.execute(f"INSERT INTO probes VALUES ({number})")
                    self.acknowledged.append((time.time(), number))

    def longest_gap_after(self, start: float) -> float:
        """Call once the fault has struck. Waits for commits to resume, and a while longer."""
        struck = time.time()
        while self.acknowledged[-1][0] < struck + 0.1:
            if time.time() > struck + PATIENCE_SECONDS:
                raise RunError("commits did not resume")
            time.sleep(0.05)
        time.sleep(0.5)
        times = sorted(at for at, _ in self.acknowledged[-5000:])
        return max(later - at for at, later in itertools.pairwise(times) if later >= start)


class Lab:
    def __init__(self, options: argparse.Namespace, folder: Path, cleanup: contextlib.ExitStack):
        self.options = options
        self.folder = folder
        self.cleanup = cleanup
        self.probes = Probes()
        self.up = BatonUp(options.baton, folder / "cluster", 3, [
            f"--memory={options.memory}",
            f"--replica-memory={options.replica_memory or options.memory}"])
        self.up.start()
        cleanup.callback(self.up.stop)
        cluster = self.up.cluster()
        data.load(cluster, options.accounts, most_streams=2)
        run(cluster.psql(cluster.primary, "-c", "CREATE TABLE probes (n bigint PRIMARY KEY)"),
            env=cluster.environment)

    def trial(self, fault: str) -> Trial:
        cluster = self.up.cluster()
        of_primary = fault.endswith("primary") or fault == "switchover"
        with self.writers(cluster) as writers:
            time.sleep(self.options.load_seconds - 0.2)
            with self.probes.running(cluster) if of_primary else contextlib.nullcontext():
                time.sleep(0.2)
                start = time.time()
                with self.inflicted(fault):
                    if of_primary:
                        gap = self.probes.longest_gap_after(start)
                    else:
                        time.sleep(AWAY_SECONDS)
            self.wait_until_healed()
            end = time.time()
            time.sleep(0.2)  # So that pgbench's buffers hold only later lines.
            if not of_primary and writers.process.poll() is not None:
                raise RunError(f"the writers ended: {writers.finish()}")
        rate, ends, latencies = self.read_log(writers, start, end)
        if of_primary:
            return Trial(rate, gap)
        return Trial(rate, np.diff(np.sort([*ends, end])).max(), latencies.max())

    def writers(self, cluster: Cluster) -> contextlib.AbstractContextManager[Pgbench]:
        options = self.options
        return pgbench(cluster, cluster.primary, self.folder / "writers", [
            f"--define=accounts={options.accounts}", "--client=64", "--jobs=2", "--time=600",
            *([f"--rate={options.rate}"] if options.rate else []), "--file=pipelined/pay.sql@80",
            "--file=pipelined/hold.sql@10", "--file=pipelined/settle.sql@10"])

    @staticmethod
    def read_log(writers: Pgbench, start: float,
                 end: float) -> tuple[float, np.ndarray, np.ndarray]:
        """The rate before `start`, and the ends and latencies from then to `end`, in seconds."""
        files = writers.log_files()
        for file in files:  # It was killed, perhaps in the middle of a line.
            os.truncate(file, file.read_bytes().rfind(b"\n") + 1)
        log = read_logs(files).succeeded()
        for file in files:
            file.unlink()
        ends = log.end / 1e6
        during = (ends >= start - 0.01) & (ends <= end)
        before = np.count_nonzero((ends >= start - 1.1) & (ends < start - 0.1))
        return before, ends[during], log.latency[during] / 1e6

    @contextlib.contextmanager
    def inflicted(self, fault: str) -> Iterator[None]:
        """A node that is to join is killed and loses its folder."""
        up = self.up
        action, _, role = fault.partition("-")
        victim = next(node for node in up.status() if node["role"] == (role or "primary"))
        if action == "switchover":
            run([up.program, "switchover", "--dir", up.folder])
        elif action != "none":
            os.kill(victim["pid"], signal.SIGSTOP if action == "pause" else signal.SIGKILL)
        try:
            yield
        finally:
            if action == "pause":
                os.kill(victim["pid"], signal.SIGCONT)
        if action == "join":
            self.set_aside(up.folder / victim["name"])
        if action in ("kill", "join"):
            log = self.cleanup.enter_context((up.folder / f"{victim['name']}.log").open("a"))
            command = [up.program, "serve", "--config", up.folder / f"{victim['name']}.toml"]
            self.cleanup.enter_context(started(command, stderr=log, stdout=subprocess.DEVNULL))

    def set_aside(self, data_folder: Path) -> None:
        """Deleting it now would stall the disk that every node here shares."""
        data_folder.rename(self.folder / "lost")

    def wait_until_healed(self) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not all(node["serving"] for node in self.up.status()):
            if time.monotonic() > deadline:
                raise RunError(f"the cluster did not heal: {self.up.status()}")
            time.sleep(0.2)
        data.wait_for_replicas(self.up.cluster())

    def rest(self) -> None:
        shutil.rmtree(self.folder / "lost", ignore_errors=True)
        os.sync()

    def check(self) -> None:
        cluster = self.up.cluster()
        acknowledged = {number for _, number in self.probes.acknowledged}
        data.wait_for_replicas(cluster)
        with cluster.connect(cluster.primary) as session:
            lost = acknowledged - {n for n, in session.execute("SELECT n FROM probes")}
        if problems := check_every_node(cluster).problems + [f"lost probe {n}" for n in lost]:
            raise RunError("; ".join(problems))


def measure(fault: str, options: argparse.Namespace) -> list[Trial]:
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        lab = Lab(options, Path(folder), cleanup)
        trials = []
        for _ in range(options.trials):
            lab.rest()
            trials.append(lab.trial(fault))
            if options.verbose:
                print(time.strftime("%T"), trials[-1], flush=True)
        lab.check()
        return trials


def median_and_worst(seconds: list[float]) -> str:
    return f"{statistics.median(seconds) * 1000:.0f} / {max(seconds) * 1000:.0f}" if seconds else ""


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fault", action="append", choices=FAULTS, help="default: each in turn")
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--rate", type=int, default=40_000, help="0 for as fast as they can")
    parser.add_argument("--accounts", type=int, default=100_000)
    parser.add_argument("--memory", default="2GB", help="of each of the four nodes")
    parser.add_argument("--replica-memory", help="less for the first replicas, to slow replay")
    parser.add_argument("--load-seconds", type=float, default=2, help="before each fault")
    parser.add_argument("--baton", type=Path, default=ROOT / "build" / "baton")
    parser.add_argument("--verbose", action="store_true", help="print each trial")
    options = parser.parse_args()
    print(f"{'median / worst':<15}{'gap, ms':>14}{'slowest, ms':>14}{'least rate':>12}")
    for fault in options.fault or FAULTS:
        try:
            trials = measure(fault, options)
        except RunError as error:
            print(f"{fault}: {error}", file=sys.stderr)
            return 1
        gaps = median_and_worst([trial.gap for trial in trials])
        slowest = median_and_worst([trial.slowest for trial in trials if trial.slowest])
        rate = min(trial.rate for trial in trials)
        print(f"{fault:<15}{gaps:>14}{slowest:>14}{rate:>12,.0f}", flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
