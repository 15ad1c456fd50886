#!/usr/bin/python3
"""Time a replica's copy of the night's data, and `baton check`, beside `cp` and `cat` of the same
files from a cold cache.

The replica copies twice: into an empty folder, and into one that has lost only its log.
"""

import contextlib
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from driver import data
from driver.baton import BatonUp
from driver.options import parse_options
from driver.processes import run
from time_replay import check, write

TRANSACTIONS = 200_000  # So that pages have queues.
REPLICA = 2


def time_cold(files: list[Path], script: str) -> float:
    for file in files:
        with file.open("rb") as opened:
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    began = time.monotonic()
    subprocess.run(["sh", "-c", script, "sh", *files], check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - began


def time_tools(pages: Path) -> tuple[float, float]:
    files = sorted(pages.iterdir())
    with tempfile.TemporaryDirectory(dir=pages.parent.parent) as target:
        copying = time_cold(files, f'cp --reflink=never "$@" {target} && sync {target}/*')
    return copying, time_cold(files, 'cat "$@"')


def time_copy(up: BatonUp, lost: Path) -> tuple[float, int]:
    """Return the seconds, and the megabytes that were sent."""
    up.stop()
    shutil.rmtree(lost)
    up.start()
    data.wait_for_replicas(up.cluster())
    seconds, sent = re.findall(r"the copy took ([0-9.]+) s, and ([0-9]+) of",
                               (up.folder / f"node{REPLICA}.log").read_text())[-1]
    return float(seconds), int(sent)


def main() -> int:
    options = parse_options(["--size=full", "--only=writes", "--accounts=6000000", "--clients=64",
                             *sys.argv[1:]])
    with contextlib.ExitStack() as cleanup:
        folder = options.folder or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        up = BatonUp(options.build / "baton", folder, REPLICA, ["--memory=256MB"])
        up.start()
        cleanup.callback(up.stop)
        if not data.is_loaded(up.cluster(), options.accounts):
            data.load(up.cluster(), options.accounts, 4)
            write(up.cluster(), options, TRANSACTIONS)
        for node in [up.cluster().primary, *up.cluster().replicas]:
            run(up.cluster().psql(node, "-c", "CHECKPOINT"), env=up.cluster().environment)
        up.stop()
        by_cp, by_cat = time_tools(folder / "node0" / "pages")
        print(f"cp took {by_cp:.2f} s, and cat {by_cat:.2f}")
        replica = folder / f"node{REPLICA}"
        for name, lost in [("a whole copy", replica), ("a copy over old pages", replica / "log")]:
            seconds, sent = time_copy(up, lost)
            print(f"{name} sent {sent} MB in {seconds:.2f} s: {by_cp / seconds:.2f} of cp's speed")
        cluster = up.cluster()
        checks: dict[str, list[str | Path]] = {
            "checking pages": [*cluster.psql(cluster.primary, "-c",
                                             "SELECT baton_check_pages(0, 1)")],
            "baton check": [up.program, "check", "--no-discover", "-d", cluster.primary.conninfo]}
        for name, command in checks.items():
            began = time.monotonic()
            run(command, env=cluster.environment)
            seconds = time.monotonic() - began
            print(f"{name} took {seconds:.2f} s: {by_cat / seconds:.2f} of cat's speed")
        check(cluster)
    return 0


if __name__ == "__main__":
    sys.exit(main())
