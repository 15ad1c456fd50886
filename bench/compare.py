#!/usr/bin/python3
"""Time Baton and PostgreSQL in turn on each part of the night, and on stock benchmarks.

    bench/compare.py [--rounds 3] [--cases zipfian,tpcb] [options of run_night.py]

Each round gives each engine a new cluster with two replicas. Every answer is checked.
"""

import argparse
import dataclasses
import os
import statistics
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

from driver import stock
from driver.cluster import Cluster
from driver.main import load_if_needed, servers
from driver.night import Night, Outcome
from driver.options import Options, parse_options
from driver.processes import RunError

ENGINES = ("baton", "postgres")
Case = Callable[[Cluster, Options], float]


def night(cluster: Cluster, options: Options, **changes: Any) -> Outcome:
    alone = dataclasses.replace(options, **{"sessions": 0, "dump_workers": 0, **changes})
    with tempfile.TemporaryDirectory(prefix="night-logs-") as logs:
        outcome = Night(cluster, alone, 0, Path(logs)).run()
    if problems := [problem for answer in outcome.answers for problem in answer.problems]:
        raise RunError(f"WRONG: {problems}")
    return outcome


def writes(skew: str, form: str) -> Case:
    def per_second(cluster: Cluster, options: Options) -> float:
        figures = night(cluster, options, skew=skew, form=form).writes
        assert figures
        return figures.per_second
    return per_second


def reports_per_core(cluster: Cluster, options: Options) -> float:
    outcome = night(cluster, options, clients=0, sessions=options.clients)
    assert outcome.reports
    return outcome.reports.per_second / outcome.cores_used["replicas"]


def dump_per_core(cluster: Cluster, options: Options) -> float:
    outcome = night(cluster, options, clients=0, dump_workers=64)
    assert outcome.dump
    return outcome.dump.mb_per_second / outcome.cores_used["replicas"]


# Readers go first, so that both engines read the same rows.
CASES: dict[str, Case] = {
    "reports": reports_per_core,
    "dump": dump_per_core,
    "zipfian": writes("zipfian", "pipelined"),
    "uniform": writes("uniform", "pipelined"),
    "house": writes("house", "pipelined"),
    "interactive-zipfian": writes("zipfian", "interactive"),
    "interactive-uniform": writes("uniform", "interactive"),
    "tpcb-prepared": lambda cluster, options: stock.pgbench_tpcb(cluster, options, True),
    "tpcb": lambda cluster, options: stock.pgbench_tpcb(cluster, options, False),
    "sysbench-prepared": lambda cluster, options: stock.sysbench_read_write(cluster, options, True),
    "sysbench": lambda cluster, options: stock.sysbench_read_write(cluster, options, False),
}


def run_round(options: Options, cases: list[str]) -> dict[str, float]:
    all_cores = os.sched_getaffinity(0)
    with servers(options) as cluster:
        os.sched_setaffinity(0, options.client_cores)
        load_if_needed(cluster, options)
        figures = {name: CASES[name](cluster, options) for name in cases}
    os.sched_setaffinity(0, all_cores)
    return figures


def spread(figures: list[float]) -> str:
    return f"{statistics.median(figures):,.0f} ({min(figures):,.0f}-{max(figures):,.0f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--cases", default=",".join(CASES), help="some of: %(default)s")
    given, others = parser.parse_known_args()
    cases = given.cases.split(",")
    if unknown := set(cases) - set(CASES):
        parser.error(f"there is no case named {unknown.pop()}")
    figures: dict[tuple[str, str], list[float]] = defaultdict(list)
    for _ in range(given.rounds):
        for engine in ENGINES:
            options = parse_options(["--replicas=2", "--seconds=15", "--clients=64",
                                     "--only=writes", f"--engine={engine}", *others])
            for name, figure in run_round(options, cases).items():
                figures[name, engine].append(figure)
    print("| Case | Baton | PostgreSQL | Times |")
    for name in cases:
        ours, theirs = (figures[name, engine] for engine in ENGINES)
        ratio = statistics.median(ours) / statistics.median(theirs)
        print(f"| {name} | {spread(ours)} | {spread(theirs)} | {ratio:.1f} |")


if __name__ == "__main__":
    try:
        main()
    except RunError as error:
        sys.exit(str(error))
