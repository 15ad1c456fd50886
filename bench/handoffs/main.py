"""The command line of bench/run_handoffs.py."""

import argparse
import contextlib
import os
import resource
import signal
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import psycopg
from driver.baton import BatonUp
from driver.cluster import Cluster
from driver.main import COULD_NOT_RUN, WRONG_ANSWER
from driver.options import node, positive, split_cores
from driver.processes import ROOT, RunError, format_cores
from driver.summary import hardware, show

from . import space_report
from .space import Space
from .stress import Load, show_imports, show_scans, stress

MOST_PROBLEMS_SHOWN = 10
MEASURES: dict[str, Callable[[Space, int], list[str]]] = {
    "release": space_report.release, "level": space_report.level, "idle": space_report.idle,
    "old-read": space_report.old_read}


def server_options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(add_help=False)
    add = parser.add_argument_group("servers").add_argument
    add("--build", type=Path, default=ROOT / "build", help="the folder with baton and the clients")
    add("--dir", dest="folder", type=Path, help="keep the cluster and its logs here")
    add("--port", type=positive, help="the first node's port (any free one)")
    add("--replicas", type=positive, default=2, help="how many to start (%(default)s)")
    add("--memory", default="2GB", help="each node's budget (%(default)s)")
    add("--share-cores", action="store_true", help="do not give the primary, the replicas and the "
        "clients cores of their own")
    return parser


def add_stress_options(parser: argparse.ArgumentParser, writers: int, readers: int,
                       rate: int) -> None:
    add = parser.add_argument
    add("--primary", type=node, metavar="HOST:PORT",
        help="use running servers, logging in as the PG* environment variables say")
    add("--replica", type=node, action="append", default=[], metavar="HOST:PORT",
        help="one for each running replica")
    add("--seconds", type=positive, default=600, help="(%(default)s)")
    add("--threads", type=positive, help="the client's (one for each of its cores, up to 8)")
    add("--writers", type=positive, default=writers, help="sessions (%(default)s)")
    add("--readers", type=positive, default=readers,
        help="exporter and importer pairs, or scanning sessions (%(default)s)")
    add("--rate", type=positive, default=rate,
        help="commits, or splits and merges, to offer each second (%(default)s)")
    parser.set_defaults(run=run_stress)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="Stress a handoff, or measure old versions.")
    parser.set_defaults(primary=None, replica=[], scan_rate=0)
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, summary: str) -> argparse.ArgumentParser:
        return commands.add_parser(name, help=summary, parents=[server_options()])

    add_stress_options(command("imports", "import snapshots as their exporters end"),
                       writers=256, readers=36, rate=50_000)
    scans = command("scans", "scan on replicas through splits and merges")
    add_stress_options(scans, writers=32, readers=2000, rate=10_000)
    scans.add_argument("--scan-rate", type=positive, default=10_000,
                       help="scans to offer each second (%(default)s)")
    space = command("space", "measure what old versions cost")
    space.add_argument("--only", choices=list(MEASURES))
    space.add_argument("--megabytes", type=positive, default=1000,
                       help="of old versions to keep, and of idle rows (%(default)s)")
    space.add_argument("--updates", type=positive, default=10_000_000,
                       help="of the row that an old snapshot reads (%(default)s)")
    space.set_defaults(run=run_space)
    options = parser.parse_args()
    if options.replica and not options.primary:
        parser.error("--replica needs --primary")
    if options.command == "scans" and options.primary and not options.replica:
        parser.error("scans needs a replica")
    return options


@contextlib.contextmanager
def local_cluster(options: argparse.Namespace) -> Iterator[BatonUp]:
    cores = sorted(os.sched_getaffinity(0))
    primary, replicas, clients = (cores,) * 3 if options.share_cores else split_cores(cores)
    with tempfile.TemporaryDirectory(prefix="handoffs-") as scratch:
        folder = (options.folder or Path(scratch)).absolute()
        up = BatonUp(options.build / "baton", folder, options.replicas, [
            f"--memory={options.memory}", f"--primary-cores={format_cores(primary)}",
            f"--replica-cores={format_cores(replicas)}"], options.port)
        try:
            up.start()
            os.sched_setaffinity(0, clients)  # Every client inherits it.
            yield up
        finally:
            up.stop()


def run_stress(options: argparse.Namespace) -> list[str]:
    with contextlib.ExitStack() as stack:
        cluster = (Cluster(options.primary, options.replica) if options.primary
                   else stack.enter_context(local_cluster(options)).cluster())
        threads = options.threads or min(8, len(os.sched_getaffinity(0)))
        load = Load(options.seconds, threads, options.writers, options.readers, options.rate,
                    options.scan_rate)
        show("Load", f"{load.writers:,} writers and {load.readers:,} readers on {threads} threads, "
             f"{len(cluster.replicas)} replicas, {load.rate:,}/s offered")
        outcome = stress(options.build / f"stress_{options.command}", cluster, load)
    (show_imports if options.command == "imports" else show_scans)(outcome)
    return outcome.problems


def run_space(options: argparse.Namespace) -> list[str]:
    problems = []
    with local_cluster(options) as up:
        for name in [options.only] if options.only else MEASURES:
            size = options.updates if name == "old-read" else options.megabytes
            problems += MEASURES[name](Space(up), size)
    return problems


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the servers are stopped.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    show("Hardware", hardware())
    try:
        problems = options.run(options)
    except (RunError, OSError, psycopg.Error, KeyboardInterrupt) as error:
        print(f"{options.command} could not run: {str(error) or 'interrupted'}", file=sys.stderr)
        return COULD_NOT_RUN
    for problem in problems[:MOST_PROBLEMS_SHOWN]:
        show("WRONG", problem.strip())
    show("Answers", f"{len(problems):,} wrong" if problems else "all right")
    return WRONG_ANSWER if problems else 0
