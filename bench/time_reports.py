#!/usr/bin/python3
"""Time the night's reports, a sum and a COPY by one node's CPU, or a report on many replicas.

It takes the options of run_night.py. With --replicas 0, half a million transactions come first, and
each report runs for --seconds beside --rate more a second, whose CPU counts too.
"""

import dataclasses
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from driver import data
from driver.cluster import Cluster
from driver.main import load_if_needed, servers
from driver.options import Options, parse_options
from driver.pgbench import REPORT_WEIGHTS, pgbench, read_logs, report_arguments, writer_arguments
from driver.usage import cpu_seconds

SESSIONS = 32
AGGREGATES = {
    "by region": "SELECT region, currency, count(*), sum(balance) FROM accounts "
                 "GROUP BY 1, 2 ORDER BY 1, 2",
    "by day": "SELECT created_at::date, sum(amount), count(*) FILTER (WHERE memo LIKE '%77%') "
              "FROM transfers GROUP BY 1 ORDER BY 1",
    "by segment": "SELECT profile LIKE '%premier%', count(*), avg(balance) FROM accounts "
                  "GROUP BY 1 ORDER BY 1",
}


def run_pgbench(cluster: Cluster, options: Options, rate: int, reports: list[str]) -> int:
    """Returns how many reports were answered."""
    node = cluster.primary
    with (tempfile.TemporaryDirectory(prefix="reports-") as scratch,
          pgbench(cluster, node, Path(scratch, "w"), writer_arguments(options, rate)) as writers,
          pgbench(cluster, node, Path(scratch, "r"), reports) as readers):
        time.sleep(options.seconds)
        complaint = readers.finish() or writers.finish()
        assert not complaint, complaint
        return len(read_logs(readers.log_files()))


def time_one_node(cluster: Cluster, options: Options) -> None:
    def measure(name: str, unit: str, work: Callable[[], float]) -> None:
        assert cluster.primary.pid
        before = cpu_seconds(cluster.primary.pid)
        done = work()
        spent = cpu_seconds(cluster.primary.pid) - before
        print(f"{name:<20} {spent / done * 1e6:8.1f} {unit}", flush=True)

    def add_up() -> float:
        cluster.ask(cluster.primary, "SELECT sum(balance) FROM accounts")
        return options.accounts / 1000

    def copy(table: str) -> float:
        with (cluster.connect(cluster.primary) as session, session.cursor().copy(
                f"COPY (SELECT * FROM {table} WHERE id <= 3000000) TO STDOUT") as rows):
            return sum(map(len, rows)) / 1e6

    mix = report_arguments(options.accounts, SESSIONS, 4, options.seconds)
    common = [argument for argument in mix if not argument.startswith("--file")]
    run_pgbench(cluster, dataclasses.replace(options, seconds=25, clients=64), 20_000, mix)
    measure("the mix", "µs", lambda: run_pgbench(cluster, options, options.rates[0], mix))
    for report in REPORT_WEIGHTS:
        measure(report, "µs", lambda: run_pgbench(cluster, options, options.rates[0],
                                                  [*common, f"--file=reports/{report}.sql"]))
    for _ in range(3):
        measure("a column's sum", "ns a row", add_up)
    for table in ("accounts", "transfers"):
        measure(f"COPY {table}", "µs a megabyte", lambda: copy(table))


def time_many_replicas(cluster: Cluster) -> None:
    data.wait_for_replicas(cluster)
    with cluster.connect(cluster.replicas[-1]) as session:
        for name, sql in AGGREGATES.items():
            answers = []
            for others in (0, len(cluster.replicas) - 1):
                session.execute(f"SET baton.max_replicas_per_query = {others}")
                times = []
                for _ in range(10):
                    start = time.monotonic()
                    answers.append(session.execute(sql).fetchall())
                    times.append(f"{(time.monotonic() - start) * 1e3:.0f}")
                print(f"{name}, on {others + 1}: {', '.join(times)} ms", flush=True)
            assert answers.count(answers[0]) == len(answers)


def main() -> None:
    options = parse_options()
    with servers(options) as cluster:
        load_if_needed(cluster, options)
        if cluster.replicas:
            time_many_replicas(cluster)
        else:
            time_one_node(cluster, options)


if __name__ == "__main__":
    main()
