#!/usr/bin/python3
"""Time SERIALIZABLE, with its retries: the night's writes against READ COMMITTED, and the ledger.

It takes the options of run_night.py, and --ledger PAYMENTS in place of the night. That is cached,
on one server. Run it for each --engine. With --cost-to-others it times only READ COMMITTED: in
another build that keeps no keys, in this one, and in this one beside serializable transactions.
"""

import argparse
import contextlib
import dataclasses
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from beyond.servers import server
from driver import answers
from driver.cluster import Cluster
from driver.main import load_if_needed, servers
from driver.options import Options, parse_options
from driver.pgbench import pgbench
from driver.processes import RunError
from driver.turns import RETRIES, Rival, rollbacks, time_in_turn, with_setting
from driver.usage import cpu_seconds
from ledger.books import Books, finished

LEDGER_MEGABYTES = 4096
LEVELS = ["read committed", "serializable"]
NIGHTS = [("pipelined", "zipfian"), ("pipelined", "house"), ("interactive", "zipfian")]
LEDGERS = [("pipelined", 10_000), ("interactive", 10_000), ("interactive", 1)]


def at_level(cluster: Cluster, level: str) -> Cluster:
    return with_setting(cluster, "default_transaction_isolation", level)


class Meter:
    """Measures the primary from its creation."""

    def __init__(self, cluster: Cluster):
        self.cluster = cluster
        self.first = self.read()

    def read(self) -> tuple[float, int]:
        assert self.cluster.primary.pid
        return cpu_seconds(self.cluster.primary.pid), rollbacks(self.cluster)

    def show(self, name: str, commits: int, seconds: int) -> None:
        cpu, retries = (now - first for now, first in zip(self.read(), self.first))
        print(f"{name:<42}{commits / seconds:>8,.0f}/s {cpu / commits * 1e6:>5.1f} µs "
              f"{retries / commits:>7.2%} retries", flush=True)


@contextlib.contextmanager
def watched(cluster: Cluster) -> Iterator[None]:
    """Meanwhile a serializable transaction is always open, so every commit leaves its keys."""
    with tempfile.TemporaryDirectory(prefix="serializable-") as scratch:
        Path(scratch, "watch.sql").write_text("SELECT pg_sleep(random() / 50)")
        with pgbench(at_level(cluster, "serializable"), cluster.primary, Path(scratch, "log"),
                     ["--client=4", "--time=86400", f"--file={scratch}/watch.sql"]):
            yield


def time_night(options: Options, levels: list[str], rounds: int) -> list[str]:
    with servers(options) as cluster:
        load_if_needed(cluster, options)
        for form, skew in NIGHTS:
            time_in_turn([Rival(f"{form} {skew}, {level}", at_level(cluster, level))
                          for level in levels],
                         dataclasses.replace(options, form=form, skew=skew), rounds)
        return answers.check_every_node(cluster).problems


def time_others(options: Options, other_build: Path, rounds: int) -> list[str]:
    """The other build runs twice a round too, so that its tables grow as fast."""
    with (servers(dataclasses.replace(options, build=other_build)) as other,
          servers(options) as cluster):
        for each in (other, cluster):
            load_if_needed(each, options)
        time_in_turn([Rival("the other build", other), Rival("this build", cluster),
                      Rival("the other build again", other),
                      Rival("beside serializable ones", cluster, lambda: watched(cluster))],
                     options, rounds)
        return answers.check_in_ranges(cluster, options.accounts).problems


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
    parser.add_argument("--cost-to-others", type=Path, metavar="BUILD", help="its folder")
    parser.add_argument("--rounds", type=int, default=3, help="of the night's writes")
    own, rest = parser.parse_known_args()
    options = parse_options(["--only=writes", f"--replicas={0 if own.ledger else 2}", "--rate=max",
                             *rest])
    levels = own.level or LEVELS
    if own.ledger:
        problems = time_ledger(options, levels, own.ledger)
    elif own.cost_to_others:
        problems = time_others(options, own.cost_to_others, own.rounds)
    else:
        problems = time_night(options, levels, own.rounds)
    if problems:
        raise RunError(f"WRONG: {problems}")


if __name__ == "__main__":
    main()
