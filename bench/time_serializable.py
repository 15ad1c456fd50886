#!/usr/bin/python3
"""Time SERIALIZABLE, with its retries: the night's writes against READ COMMITTED, and the ledger.

It takes the options of run_night.py, and --ledger PAYMENTS in place of the night. That is cached,
on one server. Run it for each --engine.
"""

import argparse
import contextlib
import dataclasses
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from beyond.servers import server
from driver import answers, data
from driver.cluster import Cluster
from driver.main import load_if_needed, servers
from driver.options import Options, parse_options
from driver.pgbench import pgbench, read_logs, writer_arguments
from driver.processes import RunError
from driver.usage import cpu_seconds
from ledger.books import Books, finished

RETRIES = "--max-tries=10000"
LEDGER_MEGABYTES = 4096
LEVELS = ["read committed", "serializable"]
NIGHTS = [("pipelined", "zipfian"), ("pipelined", "house"), ("interactive", "zipfian")]
LEDGERS = [("pipelined", 10_000), ("interactive", 10_000), ("interactive", 1)]


def at_level(cluster: Cluster, level: str) -> Cluster:
    option = "-c default_transaction_isolation=" + level.replace(" ", "\\ ")
    return dataclasses.replace(cluster, login={**cluster.login, "PGOPTIONS": option})


class Meter:
    """Measures the primary from its creation."""

    def __init__(self, cluster: Cluster):
        self.cluster = cluster
        self.first = self.read()

    def read(self) -> tuple[float, int]:
        assert self.cluster.primary.pid
        return cpu_seconds(self.cluster.primary.pid), self.cluster.ask(
            self.cluster.primary, "SELECT sum(xact_rollback)::bigint FROM pg_stat_database")

    def show(self, name: str, commits: int, seconds: int) -> None:
        cpu, retries = (now - first for now, first in zip(self.read(), self.first))
        print(f"{name:<42}{commits / seconds:>8,.0f}/s {cpu / commits * 1e6:>5.1f} µs "
              f"{retries / commits:>7.2%} retries", flush=True)


def time_writes(cluster: Cluster, options: Options, level: str, name: str) -> None:
    before, meter = data.count_rows(cluster, cluster.primary), Meter(cluster)
    with (tempfile.TemporaryDirectory(prefix="serializable-") as logs,
          pgbench(at_level(cluster, level), cluster.primary, Path(logs, "writes"),
                  [*writer_arguments(options, 0), RETRIES], options.writer_cores) as writers):
        if complaint := writers.finish():
            raise RunError(complaint)
        log = read_logs(writers.log_files()).succeeded()
    meter.show(f"{options.form} {options.skew}, {name}", len(log), options.seconds)
    data.wait_for_replicas(cluster)
    if problems := answers.check_acknowledgements(cluster, before, log).problems:
        raise RunError(f"WRONG: {problems}")


@contextlib.contextmanager
def watched(cluster: Cluster) -> Iterator[None]:
    """Meanwhile a serializable transaction is always open, so every commit leaves its keys."""
    with tempfile.TemporaryDirectory(prefix="serializable-") as scratch:
        Path(scratch, "watch.sql").write_text("SELECT pg_sleep(random() / 50)")
        with pgbench(at_level(cluster, "serializable"), cluster.primary, Path(scratch, "log"),
                     ["--client=4", "--time=86400", f"--file={scratch}/watch.sql"]):
            yield


def time_night(options: Options, levels: list[str]) -> list[str]:
    with servers(options) as cluster:
        load_if_needed(cluster, options)
        for form, skew in NIGHTS:
            each = dataclasses.replace(options, form=form, skew=skew)
            for level in levels:
                time_writes(cluster, each, level, level)
            if (form, skew) == NIGHTS[0] and "serializable" in levels:
                with watched(cluster):
                    time_writes(cluster, each, "read committed", "beside some")
        return answers.check_every_node(cluster).problems


def time_ledger(options: Options, levels: list[str], payments: int) -> list[str]:
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="ledger-")))
        scratch.chmod(0o755)  # PostgreSQL may run as another user.
        cluster = stack.enter_context(server(options, scratch / "server", LEDGER_MEGABYTES))
        os.sched_setaffinity(0, options.writer_cores)
        books = Books(cluster, options.engine, payments, options.threads)
        books.load(len(options.primary_cores))
        for script, merchants in LEDGERS:
            for level in levels:
                meter = Meter(cluster)
                with dataclasses.replace(books, cluster=at_level(cluster, level)).running(
                        script, options.clients, f"--time={options.seconds}", RETRIES,
                        merchants=merchants) as running:
                    commits = len(finished(running))
                meter.show(f"{script}, {merchants} shops, {level}", commits, options.seconds)
        return books.problems()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--ledger", type=int, metavar="PAYMENTS", help="of history")
    parser.add_argument("--level", choices=LEVELS, action="append", help="both unless given")
    own, rest = parser.parse_known_args()
    options = parse_options(["--only=writes", f"--replicas={0 if own.ledger else 2}", *rest])
    levels = own.level or LEVELS
    if problems := (time_ledger(options, levels, own.ledger) if own.ledger
                    else time_night(options, levels)):
        raise RunError(f"WRONG: {problems}")


if __name__ == "__main__":
    main()
