#!/usr/bin/python3
"""Run the night's writes for a long time beside a purge, and show minute by minute whether memory,
latency and space stay level.

A snapshot is held for a while after the first third, so the space must rise and then come back.
"""

import argparse
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from driver import answers, data, figures
from driver.cluster import Cluster
from driver.main import servers
from driver.options import Options, parse_options
from driver.pgbench import Pgbench, pgbench, read_logs, writer_arguments
from driver.purge import Purger, invariants
from time_replay import pid_of

SAMPLED = 0.05  # Of the transactions, for their latency.
PAYMENTS = 0.8


def hold_snapshot(cluster: Cluster, after: float, seconds: float) -> answers.Answer:
    time.sleep(after)
    with cluster.connect(cluster.readers[-1]) as session:
        held = answers.HeldSnapshot(session)
        time.sleep(seconds)
        return held.check()


def watch(cluster: Cluster, writers: Pgbench, purger: Purger) -> list[str]:
    """Each minute's most memory on any node, and the space and the purged rows at its end."""
    nodes = [psutil.Process(pid_of(node)) for node in cluster.nodes]
    minutes: list[str] = []
    while writers.process.poll() is None:
        memory, purged = 0, purger.rows
        while (writers.process.poll() is None
               and time.monotonic() < purger.began + 60 * (len(minutes) + 1)):
            memory = max(memory, *(node.memory_info().rss for node in nodes))
            time.sleep(0.25)
        minutes.append(f"{memory >> 20:9} {purger.sizes[-1][1] >> 20:9} "
                       f"{(purger.rows - purged) / 60:9.0f}")
        print(len(minutes), minutes[-1], file=sys.stderr, flush=True)
    return minutes


def soak(cluster: Cluster, options: Options, held_seconds: int, logs: Path) -> list[answers.Answer]:
    rate = options.rates[0]
    purger = Purger(cluster, options.purge or round(rate * PAYMENTS), options.purge_rows)
    arguments = [*writer_arguments(options, rate), f"--sampling-rate={SAMPLED}"]
    with (pgbench(cluster, cluster.primary, logs / "writes", arguments,
                  options.writer_cores) as writers, ThreadPoolExecutor() as threads):
        purger.start(options.seconds)
        held = threads.submit(hold_snapshot, cluster, options.seconds / 3, held_seconds)
        minutes = watch(cluster, writers, purger)
        complaint = writers.finish()
    purger.finish()
    writes = figures.write_figures(read_logs(writers.log_files()), rate, options.seconds, 60)
    print("minute commits/s    p99 ms memory MB stored MB  purged/s")
    for number, (window, rest) in enumerate(zip(writes.minutes, minutes), 1):
        print(f"{number:6} {window.per_second / SAMPLED:9.0f} {window.p99_ms:9.1f} {rest}")
    return [answers.Answer("no writer failed", [complaint] if complaint else []),
            answers.Answer("each purge deleted its whole range", purger.problems), held.result(),
            answers.check_every_node(cluster, invariants(cluster)),
            answers.check_structure(cluster, options.build / "baton")]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     epilog="Other options are those of run_night.py.")
    parser.add_argument("--held-seconds", type=int, default=300)
    own, others = parser.parse_known_args()
    options = parse_options(["--size=full", "--only=writes", "--replicas=0", "--seconds=3600",
                             "--accounts=21000000", "--memory=512MB", "--clients=384", *others])
    with servers(options) as cluster, tempfile.TemporaryDirectory() as logs:
        if not data.is_loaded(cluster, options.accounts):
            data.load(cluster, options.accounts, 4)
        found = soak(cluster, options, own.held_seconds, Path(logs))
    for answer in found:
        print(f"{'WRONG' if answer.problems else 'right'}: {answer.claim}", *answer.problems)
    return int(any(answer.problems for answer in found))


if __name__ == "__main__":
    sys.exit(main())
