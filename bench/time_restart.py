#!/usr/bin/python3
"""Kill a standalone node after each step of the night's writes, and count what its restart costs.

A disk's time follows from the counts: its requests and megabytes, over what it allows of each.
"""

import argparse
import contextlib
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

from driver import data
from driver.baton import BatonUp
from driver.options import parse_options
from driver.usage import cpu_seconds
from time_replay import check, write

READS = ["disk_short_reads", "disk_long_reads", "disk_bulk_reads", "disk_blocking_reads"]


def take_counts(up: BatonUp) -> dict[str, float]:
    status = up.status()[0]
    counters = status["counters"]
    lines = Path(f"/proc/{status['pid']}/io").read_text().splitlines()
    io = {name: int(count) for name, count in (line.split(": ") for line in lines)}
    return {"reads": sum(counters[name] for name in READS), "bytes read": io["read_bytes"],
            "bytes written": io["write_bytes"], "of those by checkpoints and merging":
            counters["disk_write_bytes"], "pages read": counters["page_misses"],
            "pages written": counters["pages_written"], "merged": counters["pages_merged"],
            "us of CPU": cpu_seconds(status["pid"]) * 1e6}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     epilog="Other options are those of run_night.py.")
    parser.add_argument("--transactions", type=int, default=1_500_000, help="in each step")
    parser.add_argument("--steps", type=int, default=3)
    own, others = parser.parse_known_args()
    options = parse_options(["--size=full", "--only=writes", "--accounts=2000000", "--clients=128",
                             "--memory=256MB", *others])
    with contextlib.ExitStack() as cleanup:
        folder = options.folder or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        up = BatonUp(options.build / "baton", folder, 0, [f"--memory={options.memory}"])
        up.start()
        cleanup.callback(up.stop)
        if not data.is_loaded(up.cluster(), options.accounts):
            data.load(up.cluster(), options.accounts, 4)
        for _ in range(own.steps):
            before = take_counts(up)
            write(up.cluster(), options, own.transactions)
            print("for each transaction:", ", ".join(
                f"{(count - before[name]) / own.transactions:,.3f} {name}"
                for name, count in take_counts(up).items()))
            os.kill(up.status()[0]["pid"], signal.SIGKILL)
            up.stop()
            began = time.monotonic()
            up.start()
            print(f"a restart of {time.monotonic() - began:.2f} s:", ", ".join(
                f"{count:,.0f} {name}" for name, count in take_counts(up).items()), flush=True)
        check(up.cluster())
    return 0


if __name__ == "__main__":
    sys.exit(main())
