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
from pathlib import Path

from changes import figures
from changes.stress import Stress
from driver import data
from driver.answers import check_every_node
from driver.baton import BatonUp
from driver.main import load_if_needed, servers
from driver.options import Options, parse_options
from driver.processes import RunError, started

FIGURES = {"writers": figures.time_writers, "columns": figures.time_columns,
           "index": figures.time_index_builds, "lag": figures.time_lag,
           "backlog": figures.time_backlog}
CHANGES_PER_FAILOVER = 200


def keep_loading(up: BatonUp, options: Options, stopping: threading.Event) -> None:
    options.seconds = 5
    while not stopping.is_set():
        with contextlib.suppress(RunError), figures.loaded(up.cluster(), options, options.rates[0]):
            time.sleep(0.1)


def stress(options: Options) -> int:
    end = time.monotonic() + options.seconds
    stopping = threading.Event()
    with tempfile.TemporaryDirectory(prefix="changes-") as scratch, contextlib.ExitStack() as stack:
        up = BatonUp(options.build / "baton", Path(scratch), options.replicas,
                     [f"--memory={options.memory}"], options.port)
        up.start()
        stack.callback(up.stop)
        data.load(up.cluster(), options.accounts, most_streams=2)
        load = threading.Thread(target=keep_loading, args=(up, options, stopping), daemon=True)
        load.start()
        run, failovers = Stress(up.cluster, seed=1), 0
        while True:
            run.change_schema(CHANGES_PER_FAILOVER, lambda: time.sleep(0.1))
            if time.monotonic() > end:
                break
            primary = next(node for node in up.status() if node["role"] == "primary")
            os.kill(primary["pid"], signal.SIGKILL)
            run.change_schema(10, lambda: time.sleep(0.1))
            stack.enter_context(started(
                [up.program, "serve", "--config", up.folder / f"{primary['name']}.toml"],
                stderr=subprocess.DEVNULL))
            failovers += 1
        stopping.set()
        load.join()
        problems = run.finish() + check_every_node(up.cluster()).problems
    print(f"{failovers} failovers; {run.changer.done.total():,} schema changes: "
          f"{dict(run.changer.done)}")
    print(f"{run.mirror.transactions:,} commits consumed over {run.connections} connections, and "
          f"{run.mirror.repeats:,} sent again")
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
