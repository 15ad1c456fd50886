"""Time overload, faults, slow machines and an upgrade under the night's writes and reports.

Each line has p99 before the fault, the longest gap between two commits, and the seconds from the
fault until nine tenths of the rate, and p99, are back for 3 s. The rest is of the case's last 3 s:
p99, and the reports' rate and p99. Every payment is recorded. After each case, every node must have
each acknowledged one once, no refused one, and balanced books.
"""

import argparse
import contextlib
import logging
import resource
import shutil
import sys
import tempfile
from pathlib import Path

from driver.processes import ROOT, RunError

from .cases import CASES, HEADING, NEED_ROOT, WARM_UP_SECONDS
from .lab import Lab


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES,
                        help="default: all that need no root")
    parser.add_argument("--page-servers", action="store_true", help="three, with two copies")
    parser.add_argument("--rate", type=int, default=30_000, help="about half of the capacity")
    parser.add_argument("--report-rate", type=int, default=4_000)
    parser.add_argument("--sessions", type=int, default=10_000,
                        help="in the overload, the stall and the failover")
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--memory", default="2GB", help="of each node")
    parser.add_argument("--replica-memory", help="of those that run the reports (the same)")
    parser.add_argument("--disk-reads", type=int, default=0,
                        help="a second; gives each node a capped disk in memory (needs root)")
    parser.add_argument("--disk-megabytes", type=int, default=125, help="a second, on those")
    parser.add_argument("--p99-ms", type=float, default=10, help="the target")
    parser.add_argument("--slow-ms", type=float, default=15, help="for each sync or message")
    parser.add_argument("--load-seconds", type=float, default=WARM_UP_SECONDS,
                        help="before each fault")
    parser.add_argument("--recovery-seconds", type=float, default=12,
                        help="after a cold takeover or a power cut")
    parser.add_argument("--overload-seconds", type=float, default=10)
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    parser.add_argument("--verbose", action="store_true", help="say what it is doing")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    logging.basicConfig(format="%(relativeCreated)7d ms  %(message)s",
                        level=logging.INFO if options.verbose else logging.WARNING)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cases = options.cases or [name for name in CASES if name not in NEED_ROOT
                              and (options.page_servers or "pages" not in name)]
    folder = Path(tempfile.mkdtemp(prefix="peak-"))
    try:
        with contextlib.ExitStack() as cleanup:
            lab = Lab(options, folder, cleanup)
            print(f"{'':<16}{HEADING}")
            for name in cases:
                print(f"{name:<16}{CASES[name](lab)}".rstrip(), flush=True)
    except RunError as error:
        print(f"{error}; the cluster is in {folder}", file=sys.stderr)
        return 1
    shutil.rmtree(folder)
    print("every answer was right")
    return 0
