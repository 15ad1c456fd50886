#!/usr/bin/python3
"""The night on separate machines, with page servers or full copies, one step at a time.

Each machine runs the steps that concern it, with the same hosts and its own name as --me:

    run_scale.py --voters a,b,c --page-servers p,q,r --replicas x,y --accounts N --me x STEP

    serve    everywhere: runs that machine's node, and etcd on the last voter
    load     on every replica's machine at once: each generates and copies its share of the rows
    index    anywhere, once
    pay      anywhere: the writers. They find the primary again if it is lost
    report   on each replica's machine: its share of the report sessions
    lag      anywhere: how long the replicas take to show a commit
    dump     on every replica's machine at once: one snapshot, whose parts each then verifies
    check    anywhere: the night's invariants, on a replica
    join     on a replica's machine, in place of serve: times a new replica's first answer

PGPASSWORD is the cluster's password, and its other secrets are made from that. Each step but serve
ends by printing its figures as JSON.
"""

import argparse
import json
import os
import sys
from pathlib import Path

from driver.processes import ROOT, RunError
from driver.scale import Deployment, steps


def hosts(text: str) -> list[str]:
    return text.split(",") if text else []


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("step", choices=steps.ALL)
    add("--me", required=True, help="this machine, as the lists name it")
    add("--voters", type=hosts, required=True, help="three; the first is the first primary")
    add("--replicas", type=hosts, required=True, help="the other query replicas")
    add("--page-servers", type=hosts, default=[], help="with none, every node stores every page")
    add("--accounts", type=int, required=True, help="4200000 make 1 GB of CSV")
    add("--dir", type=Path, required=True, help="for this machine's data, logs and dump")
    add("--program", type=Path, default=ROOT / "build" / "baton")
    add("--port", type=int, default=5500, help="peers, etcd and the dump take the next four")
    add("--memory", default="4GB", help="serve, join: the node's budget")
    add("--sessions", type=int, default=4, help="this machine's clients or workers")
    add("--rate", type=int, default=0, help="pay: transactions a second (unlimited)")
    add("--seconds", type=int, default=120, help="pay, report, lag: for how long")
    add("--in-ranges", action="store_true",
        help="check: with no temporary files, in ranges spread over the nodes")
    options = parser.parse_args()
    if "PGPASSWORD" not in os.environ:
        parser.error("set PGPASSWORD")
    deployment = Deployment(options.me, options.voters, options.replicas, options.page_servers,
                            options.dir, options.program, options.port, os.environ["PGPASSWORD"])
    options.dir.mkdir(parents=True, exist_ok=True)
    try:
        print(json.dumps({"step": options.step, **steps.ALL[options.step](deployment, options)}))
    except RunError as error:
        print(error, file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
