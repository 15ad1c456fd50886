"""Runs each part on each engine in turn, and prints the figures side by side."""

import argparse
import contextlib
import dataclasses
import json
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import psycopg
from beyond.servers import (ENGINES, MB, add_server_arguments, limited_server, server,
                            server_options)
from driver import summary
from driver.main import COULD_NOT_RUN, WRONG_ANSWER
from driver.options import positive
from driver.processes import RunError, format_cores

from .books import HERE, Books, Costs

PARTS = ["hot", "payments", "reports", "upkeep"]
FORMS = ["pipelined", "interactive"]
PAYMENT_BYTES = 840  # About what one takes in PostgreSQL, with its entries and their indexes.
OVERRUN_MEGABYTES = 64
UPKEEP_RATE = 1000
MONTH = "created_at >= '2025-03-01 00:00+00' AND created_at < '2025-04-01 00:00+00'"
CONSTRAINTS = """SELECT conrelid::regclass::text, conname, pg_get_constraintdef(oid)
                 FROM pg_constraint WHERE contype IN ('c', 'f') AND conrelid::regclass::text
                 IN ('accounts', 'merchants', 'payments', 'entries')"""

Figures = dict[str, Costs | float]  # A bare number is seconds.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    add = parser.add_argument
    add("--payments", type=positive, default=5_000_000, help="of history")
    add("--part", choices=PARTS, action="append", help="all unless given")
    add("--ratio", type=float, action="append",
        help="of the data to the memory: 10 and 40 unless given. Reports and upkeep take the first")
    add("--seconds", type=positive, default=15, help="for each figure")
    add("--warm-up", type=positive, metavar="PAYMENTS", help="after a start (6%% of the history)")
    add("--clients", type=positive, default=32)
    add("--dir", type=Path, help="keep the data there, and use what an earlier run loaded")
    add_server_arguments(parser)
    given = parser.parse_args()
    given.part = given.part or PARTS
    given.ratio = given.ratio or [10, 40]
    given.warm_up = given.warm_up or given.payments * 6 // 100
    return given


class Run:
    """One engine's."""

    def __init__(self, given: argparse.Namespace, engine: str, folder: Path):
        self.given = given
        self.engine = engine
        self.folder = folder
        self.options = server_options(given, engine, given.clients)
        self.figures: Figures = {}

    def megabytes(self, ratio: float) -> int:
        return int(self.given.payments * PAYMENT_BYTES / ratio / MB)

    @contextlib.contextmanager
    def cached(self) -> Iterator[Books]:
        with server(self.options, self.folder, max(512, self.megabytes(0.5))) as cluster:
            books = Books(cluster, self.engine, self.given.payments, len(self.given.client_cores))
            yield books
            books.psql("-cCHECKPOINT")

    @contextlib.contextmanager
    def at(self, ratio: float) -> Iterator[Books]:
        memory = self.megabytes(ratio)
        with limited_server(self.given, self.options, self.folder, memory,
                            memory + OVERRUN_MEGABYTES) as (cluster, _):
            books = Books(cluster, self.engine, self.given.payments, len(self.given.client_cores))
            books.warm_up(self.given.clients, self.given.warm_up)
            yield books
            books.psql("-cCHECKPOINT")

    def note(self, name: str, figure: Costs | float) -> None:
        self.figures[name] = figure
        print(f"{name:<36}" + (
            f"{figure.per_second:>9,.0f}{figure.p99_ms:>9.1f}{figure.cpu_microseconds:>9,.0f}"
            f"{figure.page_reads:>9.2f}{figure.kb_read:>9.1f}{figure.kb_written:>9.1f}"
            if isinstance(figure, Costs) else f"{figure:>9.1f} s"), flush=True)

    def time_one_account(self, books: Books) -> None:
        def measure() -> Costs:
            return books.measure("interactive", self.given.clients, self.given.seconds, merchants=1)

        self.note("one account, every constraint", measure())
        with books.cluster.connect(books.cluster.primary) as session:
            constraints = session.execute(CONSTRAINTS).fetchall()
            for table, name, _ in constraints:
                session.execute(f"ALTER TABLE {table} DROP CONSTRAINT {name}")
            self.note("one account, no constraint", measure())
            for table, name, definition in constraints:
                session.execute(f"ALTER TABLE {table} ADD CONSTRAINT {name} {definition}")

    def time_reports(self, books: Books, where: str) -> None:
        for report in sorted((HERE / "reports").iterdir()):
            self.note(f"{report.stem}, {where}",
                      books.measure(f"reports/{report.stem}", 2, -(-self.given.seconds // 3)))

    def time_upkeep(self, books: Books) -> None:
        def note_seconds(name: str, sql: str) -> None:
            self.note(name, books.seconds_beside_payments(sql, self.given.clients, UPKEEP_RATE))

        note_seconds("an index built concurrently",
                     "CREATE INDEX CONCURRENTLY by_amount ON payments (amount, created_at)")
        books.psql("-cDROP INDEX by_amount",
                   f"-cCREATE TABLE kept AS SELECT * FROM entries WHERE {MONTH}")
        note_seconds("a month's entries deleted", f"DELETE FROM entries WHERE {MONTH}")

    def run(self) -> list[str]:
        """Returns what is wrong with the books."""
        given = self.given
        print(f"\n{self.engine:<36} a second  p99, ms  CPU, us    reads  kB read  written")
        is_new = not self.folder.exists()
        if is_new or {"hot", "reports"} & set(given.part):
            with self.cached() as books:
                if is_new:
                    books.load(len(given.server_cores))
                if "reports" in given.part:
                    self.time_reports(books, "cached")
                if "hot" in given.part:
                    self.time_one_account(books)
        for ratio in given.ratio:
            fitting = {"payments", "reports", "upkeep"} if ratio == given.ratio[0] else {"payments"}
            if not (parts := fitting & set(given.part)):
                continue
            with self.at(ratio) as books:
                for form in FORMS if "payments" in parts else []:
                    self.note(f"{form} at {ratio:g} times",
                              books.measure(form, given.clients, given.seconds))
                if "reports" in parts:
                    self.time_reports(books, f"at {ratio:g} times")
                if "upkeep" in parts:
                    self.time_upkeep(books)
        with self.cached() as books:
            if "upkeep" in given.part:
                books.psql("-cINSERT INTO entries SELECT * FROM kept; DROP TABLE kept")
            return books.problems()


def compare(baton: Figures, postgres: Figures) -> None:
    print("\nBaton over PostgreSQL")
    for name, ours in baton.items():
        theirs = postgres[name]
        if isinstance(ours, Costs) and isinstance(theirs, Costs):
            print(f"{name:<36}{ours.per_second / theirs.per_second:>9.2f} of the rate, "
                  f"{ours.cpu_microseconds / theirs.cpu_microseconds:.2f} of the CPU")
        elif isinstance(ours, float) and isinstance(theirs, float):
            print(f"{name:<36}{ours / theirs:>9.2f} of the time")


def main() -> int:
    given = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the servers are stopped.
    summary.show("Hardware", summary.hardware())
    summary.show("Load", f"{given.payments:,} payments of history, {given.clients} clients, one "
                 f"server on cores {format_cores(given.server_cores)}"
                 f"{', NO MEMORY LIMIT' if given.no_limit else ''}")
    figures: dict[str, Figures] = {}
    problems = []
    try:
        for engine in given.engine or ENGINES:
            with tempfile.TemporaryDirectory(prefix="ledger-") as scratch:
                Path(scratch).chmod(0o755)  # PostgreSQL may run as another user.
                run = Run(given, engine, (given.dir or Path(scratch)).absolute() / engine)
                problems += [f"{engine}: {problem}" for problem in run.run()]
                figures[engine] = run.figures
    except (RunError, OSError, subprocess.TimeoutExpired, psycopg.Error, KeyboardInterrupt) as stop:
        print(f"the ledger could not run: {stop or 'interrupted'}", file=sys.stderr)
        return COULD_NOT_RUN
    if len(figures) == len(ENGINES):
        compare(figures["baton"], figures["postgres"])
    summary.show("Books", "; ".join(problems) or "check.sql gives zeros")
    if given.json:
        given.json.write_text(json.dumps({"hardware": summary.hardware(), "figures": figures},
                                         indent=1, default=dataclasses.asdict))
    return WRONG_ANSWER if problems else 0
