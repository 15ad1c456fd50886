#!/usr/bin/python3
"""Run the night's writers against probe/commit_probe.cpp, with the options of run_night.py:

    bench/run_probe.py --size full --primary db0:5600 --rate 20000,47000
"""

import os
import sys
import tempfile
from pathlib import Path

from driver import figures, summary
from driver.cluster import Cluster
from driver.options import parse_options
from driver.pgbench import pgbench, read_logs, writer_arguments


def main() -> str | None:
    options = parse_options()
    if not options.primary:
        return "--primary must name a running commit_probe"
    os.environ["PGSSLMODE"] = "require"
    for rate in options.rates:
        with (tempfile.TemporaryDirectory(prefix="probe-logs-") as logs,
              pgbench(Cluster(options.primary, []), options.primary, Path(logs) / "writes",
                      writer_arguments(options, rate), options.writer_cores) as writers):
            writers.process.wait()
            if complaint := writers.finish():
                return complaint
            writes = figures.write_figures(read_logs(writers.log_files()), rate, options.seconds,
                                           options.window)
        summary.show("Writes", f"{writes.per_second:,.0f}/s of {rate or 'unlimited'} offered, p50 "
                     f"{writes.p50_ms:.2f} ms; p99 in each minute, {summary.SETTLED}: "
                     + ", ".join(f"{p99:.1f}" for p99 in writes.settled_p99_ms))
        summary.show_windows(writes.windows)
    return None


if __name__ == "__main__":
    sys.exit(main())
