#!/usr/bin/python3
"""Count what the night's writes cost a node whose data is many times its memory, once its queues of
changes are full.

Few accounts stand for many, because each node gets the buffer pool that leaves as much for each
account as --stands-for does. Given several sizes of memory, it compares their last steps' rates.
With --replica, one is stopped during each step, and then timed as it catches up on four cores.
"""

import argparse
import contextlib
import itertools
import os
import sys
import tempfile
import time
from pathlib import Path

from driver import data
from driver.baton import BatonUp
from driver.options import Options, parse_options
from driver.usage import cpu_seconds
from time_replay import check, held_back, pid_of, write

MB = 1 << 20
FIXED_MB = 24
WRITE_BUFFERS_MB = 8
ACCOUNTS_IN_A_TB = 4.1e9
POOL_IN_MEMORY = 0.6  # Of a large machine's, by default.
REPLICA_CORES = 4
COUNTS = ["pages_written", "page_bytes_written", "page_misses", "pages_merged",
          "change_bytes_queued"]


def memory_for(pool_bytes: float) -> int:
    """In MB. A small node's cache gets 70% of what is not fixed, less some buffers."""
    def cache(working: int) -> float:
        return (0.7 * working - min(WRITE_BUFFERS_MB, max(working - FIXED_MB, 0) / 2)) / 1.05
    return FIXED_MB + next(each for each in itertools.count() if cache(each) * MB >= pool_bytes)


def take_counts(up: BatonUp, node: int) -> dict[str, float]:
    status = up.status()[node]
    written = dict(line.split(": ") for line in
                   Path(f"/proc/{status['pid']}/io").read_text().splitlines())["write_bytes"]
    return {**{name: status["counters"][name] for name in COUNTS}, "bytes_to_disk": int(written),
            "cpu_us": cpu_seconds(status["pid"]) * 1e6}


def confine(pid: int) -> None:
    cores = sorted(os.sched_getaffinity(0))[-REPLICA_CORES:]
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)


def take_step(up: BatonUp, options: Options, transactions: int) -> float:
    """Print the last node's counts, and return its rate."""
    cluster = up.cluster()
    before, began = take_counts(up, up.replicas), time.monotonic()
    if cluster.replicas:
        with held_back(cluster, cluster.replicas[-1], "baton"):
            write(cluster, options, transactions)
            confine(pid_of(cluster.replicas[-1]))
        began = time.monotonic()
        data.wait_for_replicas(cluster, poll_seconds=0.01)
    else:
        write(cluster, options, transactions)
    rate = transactions / (time.monotonic() - began)
    print(", ".join(f"{(count - before[name]) / transactions:.3f} {name}"
                    for name, count in take_counts(up, up.replicas).items())
          + f", at {rate:.0f} a second", flush=True)
    return rate


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     epilog="Other options are those of run_night.py.")
    parser.add_argument("--stands-for", type=float, nargs="+", default=[3, 64],
                        metavar=("TB GB", "GB"), help="the data, and the machine's memory")
    parser.add_argument("--replica", action="store_true")
    parser.add_argument("--transactions", type=int, default=200_000, help="in each step")
    parser.add_argument("--steps", type=int, default=5)
    own, others = parser.parse_known_args()
    options = parse_options(["--size=full", "--only=writes", "--accounts=6000000", "--clients=128",
                             *others])
    terabytes, *gigabytes = own.stands_for
    if not gigabytes or own.replica and len(gigabytes) > 1:
        parser.error("--stands-for needs a size of memory, and with --replica only one")
    share = options.accounts / (terabytes * ACCOUNTS_IN_A_TB)
    memories = [memory_for(each * 2**30 * POOL_IN_MEMORY * share) for each in gigabytes]
    with contextlib.ExitStack() as cleanup:
        folder = options.folder or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        up = BatonUp(options.build / "baton", folder, 2 if own.replica else 0, ["--memory=1GB"])
        up.start()
        cleanup.callback(up.stop)
        if not data.is_loaded(up.cluster(), options.accounts):
            data.load(up.cluster(), options.accounts, 4)
            data.wait_for_replicas(up.cluster())
        rates = []
        for memory in memories:
            # The primary too: its memory sets how many pages of old versions replay keeps open.
            up.stop()
            up.options = [f"--memory={memory}MB"]
            up.start()
            data.wait_for_replicas(up.cluster())
            print(f"{options.accounts:,} accounts and {memory} MB; for each transaction:")
            rates.append([take_step(up, options, own.transactions) for _ in range(own.steps)][-1])
        check(up.cluster())
    if len(rates) > 1:
        print(f"the last size made {rates[-1] / rates[0]:.2f} of the first one's rate")
    return 0


if __name__ == "__main__":
    sys.exit(main())
