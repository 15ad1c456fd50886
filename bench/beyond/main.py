"""Runs each workload on each engine in turn, and prints the figures side by side."""

import argparse
import dataclasses
import json
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import psutil
import psycopg
from driver import summary
from driver.main import COULD_NOT_RUN, WRONG_ANSWER
from driver.options import Options, positive
from driver.processes import RunError, format_cores

from .payments import PAYMENTS
from .servers import ENGINES, MB, add_server_arguments, limited_server, server, server_options
from .trial import Speed, Trial
from .workloads import ITEMS_IN_STORE, WORKLOADS, Workload

ALLOWED_OVERRUN = 1.25


@dataclass
class Result:
    workload: str
    engine: str
    load_seconds: float
    writes: Speed
    reports: Speed
    audit_seconds: float
    peak_bytes: int | None
    first_answers: dict[str, str]
    problems: list[str]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    add = parser.add_argument
    add("--workload", choices=[*WORKLOADS, *PAYMENTS], action="append",
        help="the first three unless given")
    add("--memory", type=positive, default=64, metavar="MB",
        help=f"a server's budget; with the kernel's cache it may use {ALLOWED_OVERRUN} times this")
    add("--ratio", type=float, default=10, help="of the data, as CSV, to the memory")
    add("--seconds", type=positive, default=5, help="of the writes, and again of the reports")
    add("--clients", type=positive, help="writing sessions (one for each 4 MB, up to 128)")
    add("--sessions", type=positive, help="report sessions (half as many)")
    add_server_arguments(parser)
    given = parser.parse_args()
    given.clients = given.clients or min(128, max(2, given.memory // 4))
    given.sessions = given.sessions or max(1, given.clients // 2)
    return given


def measure(given: argparse.Namespace, workload: Workload, options: Options, data: Path,
            logs: Path) -> Result:
    data_megabytes = given.memory * given.ratio
    units = max(1, round(data_megabytes * MB / workload.unit_bytes / ITEMS_IN_STORE))
    units *= ITEMS_IN_STORE
    plenty = min(max(512, int(4 * data_megabytes)), psutil.virtual_memory().available // 2 // MB)
    began = time.monotonic()
    with server(options, data, plenty) as cluster:
        trial = Trial(cluster, workload, units)
        trial.load(len(given.server_cores))
        trial.execute("VACUUM (FREEZE, ANALYZE)" if options.engine == "postgres" else "ANALYZE")
        load_seconds = time.monotonic() - began
        first_answers = trial.answers()
        before, problems = trial.audit()
        trial.execute("CHECKPOINT")
    with limited_server(given, options, data, given.memory,
                        int(given.memory * ALLOWED_OVERRUN)) as (trial.cluster, limit):
        threads = len(given.client_cores)
        writes = trial.time_scripts(workload.writes, logs / "writes", given.clients, threads,
                                    given.seconds)
        reports = trial.time_scripts([(1, f"{sql};") for sql in workload.reports.values()],
                                     logs / "reports", given.sessions, threads, given.seconds)
        began = time.monotonic()
        after, later_problems = trial.audit()
        audit_seconds = time.monotonic() - began
        indexed, plain = trial.answers(), trial.answers(without_indexes=True)
        peak = limit.peak_bytes() if limit else None
    problems += later_problems
    if after - before != writes.done:
        problems.append(f"{writes.done} writes were acknowledged, but {after - before} are there")
    problems += [f"report {name} gives {indexed[name]}, but without indexes {plain[name]}"
                 for name in indexed if indexed[name] != plain[name]]
    return Result(workload.name, options.engine, load_seconds, writes, reports, audit_seconds, peak,
                  first_answers, problems)


def show_result(result: Result) -> None:
    peak = f"at most {result.peak_bytes / MB:.0f} MB" if result.peak_bytes else "NO MEMORY LIMIT"
    summary.show(result.engine, f"loaded in {result.load_seconds:.0f} s; audit of every row in "
                 f"{result.audit_seconds:.1f} s; {peak}")
    for name, speed in (("writes", result.writes), ("reports", result.reports)):
        summary.show("", f"{name:<8}{speed.per_second:>9,.0f}/s, p99 {speed.p99_ms:.1f} ms, "
                     f"{speed.cores:.1f} cores")
    for problem in result.problems:
        summary.show("WRONG", problem[:2000])


def compare(baton: Result, postgres: Result) -> None:
    for name, answer in baton.first_answers.items():
        if answer != postgres.first_answers[name]:
            baton.problems.append(f"the engines disagree on report {name} of the loaded data")
            summary.show("WRONG", baton.problems[-1])
    reports = baton.reports.per_second / postgres.reports.per_second
    summary.show("ratio", f"writes {baton.writes.per_second / postgres.writes.per_second:.1f}, "
                 f"reports {reports:.1f} "
                 f"({reports * postgres.reports.cores / baton.reports.cores:.1f} for each core "
                 f"used), audit {postgres.audit_seconds / baton.audit_seconds:.1f}")


def run_workloads(given: argparse.Namespace) -> list[Result]:
    engines = {name: server_options(given, name, max(given.clients, given.sessions))
               for name in ENGINES if name in (given.engine or ENGINES)}
    summary.show("Hardware", summary.hardware())
    summary.show("Load", f"{given.memory * given.ratio:,.0f} MB as CSV, {given.memory} MB of "
                 f"memory, {given.clients} writers and then {given.sessions} report sessions for "
                 f"{given.seconds} s each, one server on cores {format_cores(given.server_cores)}")
    results = []
    for name in given.workload or WORKLOADS:
        print(f"\n{name}", flush=True)
        for options in engines.values():
            with (tempfile.TemporaryDirectory(prefix="beyond-") as data,
                  tempfile.TemporaryDirectory(prefix="beyond-logs-") as logs):
                workload = (WORKLOADS | PAYMENTS)[name]
                results.append(measure(given, workload, options, Path(data), Path(logs)))
            show_result(results[-1])
        if len(engines) == len(ENGINES):
            compare(*results[-2:])
    return results


def main() -> int:
    given = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the servers are stopped.
    try:
        results = run_workloads(given)
    except (RunError, OSError, subprocess.TimeoutExpired, psycopg.Error, KeyboardInterrupt) as stop:
        print(f"the workloads could not run: {stop or 'interrupted'}", file=sys.stderr)
        return COULD_NOT_RUN
    if given.json:
        given.json.write_text(json.dumps(
            {"hardware": summary.hardware(), "options": vars(given),
             "results": [dataclasses.asdict(result) for result in results]}, indent=1, default=str))
    return WRONG_ANSWER if any(result.problems for result in results) else 0
