#!/usr/bin/python3
"""Count what the night's writes cost a node whose data is many times its memory, once its queues of
changes are full.

Few accounts stand for many, because each node gets the buffer pool that leaves as much for each
account as --stands-for does. With --replica a replica is measured, by the CPU that it takes.
"""

import argparse
import contextlib
import sys
import tempfile
import time
from pathlib import Path

from driver import data
from driver.baton import BatonUp
from driver.options import parse_options
from driver.usage import cpu_seconds
from time_replay import check, write

MB = 1 << 20
FIXED_MB = 24
ACCOUNTS_IN_A_TB = 4.1e9
POOL_IN_MEMORY = 0.6  # Of a large machine's, by default.
COUNTS = ["pages_written", "page_bytes_written", "page_misses", "pages_merged",
          "change_bytes_queued"]


def memory_for(pool_bytes: float) -> int:
    """In MB. Storage gets 70% of what is not fixed in a small node, and its log buffer a little."""
    return FIXED_MB + round(pool_bytes / MB * 1.05 / 0.7)


def take_counts(up: BatonUp, node: int) -> dict[str, float]:
    status = up.status()[node]
    written = dict(line.split(": ") for line in
                   Path(f"/proc/{status['pid']}/io").read_text().splitlines())["write_bytes"]
    return {**{name: status["counters"][name] for name in COUNTS}, "bytes_to_disk": int(written),
            "cpu_us": cpu_seconds(status["pid"]) * 1e6}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     epilog="Other options are those of run_night.py.")
    parser.add_argument("--stands-for", type=float, nargs=2, default=[3, 64], metavar=("TB", "GB"),
                        help="the data, and the machine's memory")
    parser.add_argument("--replica", action="store_true")
    parser.add_argument("--transactions", type=int, default=200_000, help="in each step")
    parser.add_argument("--steps", type=int, default=5)
    own, others = parser.parse_known_args()
    options = parse_options(["--size=full", "--only=writes", "--accounts=6000000", "--clients=32",
                             *others])
    terabytes, gigabytes = own.stands_for
    memory = memory_for(gigabytes * 2**30 * POOL_IN_MEMORY * options.accounts
                        / (terabytes * ACCOUNTS_IN_A_TB))
    replicas = 2 if own.replica else 0
    with contextlib.ExitStack() as cleanup:
        folder = options.folder or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        up = BatonUp(options.build / "baton", folder, replicas, ["--memory=1GB"])
        up.start()
        cleanup.callback(up.stop)
        if not data.is_loaded(up.cluster(), options.accounts):
            data.load(up.cluster(), options.accounts, 4)
        up.stop()
        up.options = [f"--memory={memory}MB"]
        up.start()
        print(f"{options.accounts:,} accounts and {memory} MB; for each transaction:")
        for _ in range(own.steps):
            before, began = take_counts(up, replicas), time.monotonic()
            write(up.cluster(), options, own.transactions)
            data.wait_for_replicas(up.cluster())
            rate = own.transactions / (time.monotonic() - began)
            print(", ".join(f"{(count - before[name]) / own.transactions:.3f} {name}"
                            for name, count in take_counts(up, replicas).items())
                  + f", at {rate:.0f} a second", flush=True)
        check(up.cluster())
    return 0


if __name__ == "__main__":
    sys.exit(main())
