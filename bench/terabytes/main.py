"""The command line, and the line that each step prints."""

import argparse
import contextlib
import os
import sys
import tempfile
import time
from pathlib import Path

import psycopg
from driver import summary
from driver.baton import BatonUp
from driver.processes import ROOT, RunError

from .site import LocalSite, Site
from .steps import Steps, WrongAnswer


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("steps", nargs="*", default=Steps.ALL, help=f"of {', '.join(Steps.ALL)}")
    add("--gigabytes", type=float, required=True, help="of rows; each copy takes a 28th of that")
    add("--config", type=Path, help="the settings of a node of a running cluster")
    add("--build", type=Path, default=ROOT / "build")
    add("--memory", default="512MB", help="of each node, without --config")
    add("--streams", type=int, default=4, help="sessions that load, or check")
    add("--rate", type=int, default=2000, help="offered transactions a second")
    add("--seconds", type=int, default=10, help="of paying, and of holding the snapshot")
    options = parser.parse_args()
    if unknown := set(options.steps) - set(Steps.ALL):
        parser.error(f"no such step: {', '.join(unknown)}")
    if options.config and "PGPASSWORD" not in os.environ:
        parser.error("set PGPASSWORD")
    return options


def open_site(options: argparse.Namespace, cleanup: contextlib.ExitStack) -> Site:
    program = options.build / "baton"
    if options.config:
        return Site(program, ["--config", options.config],
                    {"PGUSER": "baton", "PGDATABASE": "baton",
                     "PGPASSWORD": os.environ["PGPASSWORD"]})
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="terabytes-")))
    up = BatonUp(program, folder, 2, ["--page-servers=3", "--page-copies=2",
                                      f"--memory={options.memory}"])
    cleanup.callback(up.stop)
    up.start()
    return LocalSite(program, folder, up.env(), cleanup)


def main() -> int:
    options = parse()
    try:
        with contextlib.ExitStack() as cleanup:
            site = open_site(options, cleanup)
            for step in options.steps:
                with site.watching_memory() as memory:
                    began = time.monotonic()
                    found = getattr(Steps(site, options), step)()
                    summary.show(step, f"{time.monotonic() - began:,.1f} s: {found}")
                summary.show("", "most GiB on each node: " + "; ".join(
                    f"{role} " + " ".join(f"{size / 2**30:.1f}" for size in nodes.values())
                    for role, nodes in sorted(memory.items())))
    except WrongAnswer as error:
        summary.show("WRONG", str(error))
        return 1
    except (RunError, psycopg.Error) as error:
        print(error, file=sys.stderr)
        return 2
    return 0
