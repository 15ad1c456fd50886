#!/usr/bin/python3
"""Time schema changes and the change stream under the night's writers, or stress them together.

    run_changes.py writers,columns,index,lag,backlog [options of run_night.py]
    run_changes.py stress [options of run_night.py]
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from changes import figures
from changes.stress import Stress
from driver import data
from driver.answers import check_every_node
from driver.baton import BatonUp
from driver.main import load_if_needed, local_baton, servers
from driver.options import Options, parse_options
from driver.pgbench import pgbench, writer_arguments
from driver.processes import RunError, started

FIGURES = {"writers": figures.time_writers, "columns": figures.time_columns,
           "index": figures.time_index_builds, "lag": figures.time_lag,
           "backlog": figures.time_backlog}
SECONDS_PER_FAILOVER = 20
FAILOVERS_PER_REPLACEMENT = 3


def keep_loading(up: BatonUp, options: Options, stopping: threading.Event) -> None:
    """The writers end with each primary, and start again on the next."""
    while not stopping.is_set():
        with contextlib.suppress(RunError), tempfile.TemporaryDirectory(prefix="changes-") as logs:
            cluster = up.cluster()
            with pgbench(cluster, cluster.primary, Path(logs) / "writers",
                         writer_arguments(options, options.rates[0])) as writers:
                while writers.process.poll() is None and not stopping.wait(0.05):
                    pass


def change_schema_until(run: Stress, done: Callable[[], bool]) -> None:
    while not done():
        run.change_schema(5, lambda: time.sleep(0.1))


def stress(options: Options) -> int:
    stopping = threading.Event()
    with tempfile.TemporaryDirectory(prefix="changes-") as scratch, contextlib.ExitStack() as stack:
        up = BatonUp(options.build / "baton", options.folder or Path(scratch), options.replicas)
        stack.enter_context(local_baton(options, up.folder.absolute()))
        os.sched_setaffinity(0, options.client_cores)
        data.load(up.cluster(), options.accounts, most_streams=2)
        run = stack.enter_context(Stress(up.cluster, options.build, seed=1))
        load = threading.Thread(target=keep_loading, args=(up, options, stopping), daemon=True)
        load.start()
        stack.callback(stopping.set)
        began, failovers, replacements = time.monotonic(), 0, 0
        while True:
            due = min(time.monotonic() + SECONDS_PER_FAILOVER, began + options.seconds)
            change_schema_until(run, lambda: time.monotonic() > due and all(
                node["trusted"] for node in up.status()))
            if time.monotonic() > began + options.seconds:
                break
            primary = next(node for node in up.status() if node["role"] == "primary")
            cores = os.sched_getaffinity(primary["pid"])
            os.kill(primary["pid"], signal.SIGKILL)
            failovers += 1
            run.change_schema(10, lambda: time.sleep(0.1))
            if options.replicas > 2 and failovers % FAILOVERS_PER_REPLACEMENT == 0:
                change_schema_until(
                    run, lambda: [node["role"] for node in up.status()].count("sync") == 2)
                replacements += 1
            stack.enter_context(started(
                ["taskset", "--cpu-list", ",".join(map(str, cores)), up.program, "serve",
                 "--config", up.folder / f"{primary['name']}.toml"], stderr=subprocess.DEVNULL))
        stopping.set()
        load.join()
        seconds, in_time = time.monotonic() - began, run.consumed["commits"]
        problems = run.finish() + check_every_node(up.cluster()).problems
    commits = run.consumed["commits"]
    print(f"{failovers} failovers and {replacements} voters replaced; "
          f"{run.changer.done.total():,} schema changes: {dict(run.changer.done)}")
    print(f"{commits:,} commits in {seconds:.0f} s, or {commits / seconds:,.0f} a second, pauses "
          f"included; the consumer was {commits - in_time:,} behind when the writers stopped")
    print(f"it made {run.consumed['connections']} connections, got {run.consumed['repeats']:,} "
          f"commits again, and used {run.consumed['cpu_seconds'] / commits * 1e6:.1f} µs of CPU "
          "for each commit")
    print("\n".join(problems) or "the consumer's tables equal those of every node")
    return 1 if problems else 0


def main() -> int:
    parts = sys.argv[1].split(",") if len(sys.argv) > 1 else []
    if parts != ["stress"] and not (parts and set(parts) <= set(FIGURES)):
        sys.exit(__doc__)
    options = parse_options([*sys.argv[2:], "--only=writes", "--pg-wal-level=logical"])
    if parts == ["stress"]:
        return stress(options)
    with servers(options) as cluster:
        os.sched_setaffinity(0, options.client_cores)
        load_if_needed(cluster, options)
        for part in parts:
            FIGURES[part](cluster, options)
    return 0


if __name__ == "__main__":
    sys.exit(main())
