"""The command line."""

import argparse
import os
import sys
from pathlib import Path

from driver import data
from driver.processes import ROOT, RunError

from . import machine, paying, reporting


def load(options: argparse.Namespace) -> int:
    cluster = machine.cluster_of(options.primary, [])
    data.load(cluster, options.accounts, most_streams=6)
    machine.create_tables(cluster)
    return 0


def parse() -> argparse.Namespace:
    steps = {"start": machine.start, "load": load, "report": reporting.report, "pay": paying.pay}
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("step", choices=steps)
    add("--build", type=Path, default=ROOT / "build")
    add("--dir", type=Path, help="for this machine's nodes")
    add("--host", default="127.0.0.1", help="this machine, as others reach it")
    add("--primary", default="127.0.0.1", help="the machine of voter 0")
    add("--interface", default="eth0", help="on which to count the primary's outgoing bytes")
    add("--etcd", default="http://127.0.0.1:2379")
    add("--voter", type=int, choices=range(3))
    add("--replicas", type=int, default=0, help="on this machine")
    add("--borrowing", action="store_true", help="those keep neither pages nor log")
    add("--memory", default="512MB", help="of each node")
    add("--workers", type=int, default=0, help="of each node")
    add("--kill", action="store_true", help="first kill this machine's nodes, as a crash would")
    add("--accounts", type=int, default=200_000)
    add("--run", default="run", help="a name that has not been used")
    add("--machines", type=int, default=1, help="how many run `report`")
    add("--rate", type=int, default=5_000)
    add("--seconds", type=int, default=300)
    add("--sessions", type=int, default=2, help="of reports, on each replica; 0 only checks")
    add("--report-rate", type=int, help="offered on each replica (as many as it can)")
    add("--hold-snapshots", action="store_true", help="one on each replica, through the run")
    options = parser.parse_args()
    options.step = steps[options.step]
    if missing := {"BATON_SECRET", "PGPASSWORD"} - set(os.environ):
        parser.error(f"set {' and '.join(sorted(missing))}")
    return options


def main() -> int:
    options = parse()
    try:
        return int(options.step(options))
    except RunError as error:
        print(error, file=sys.stderr)
        return 2
