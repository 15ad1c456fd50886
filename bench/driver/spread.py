"""A night whose reports and dump run on the replicas' own machines.

One driver runs the writers and prints the figures. One more for each replica runs that replica's
part of the readers. They are given the same options, and meet in a table on the primary.
"""

import contextlib
import dataclasses
import json
import time
from pathlib import Path
from typing import Any

import numpy as np
import psycopg

from . import figures
from .answers import Answer
from .cluster import Cluster
from .night import Night, Outcome, warm_up_seconds
from .options import Options
from .processes import RunError

PATIENCE_SECONDS = 1800
POLL_SECONDS = 0.1


class Board:
    """Named notes of one run."""

    def __init__(self, cluster: Cluster, run: str):
        self.session = cluster.connect(cluster.primary)
        self.run = run

    def open(self) -> None:
        self.session.execute("CREATE TABLE IF NOT EXISTS night_notes "
                             "(run text, name text, note text, PRIMARY KEY (run, name))")
        self.post("open")

    def post(self, name: str, note: Any = None) -> None:
        self.session.execute("INSERT INTO night_notes VALUES (%s, %s, %s)",
                             [self.run, name, json.dumps(note)])

    def wait_for(self, name: str) -> Any:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while time.monotonic() < deadline:
            with contextlib.suppress(psycopg.errors.UndefinedTable):
                for (note,) in self.session.execute(
                        "SELECT note FROM night_notes WHERE run = %s AND name = %s",
                        [self.run, name]):
                    return json.loads(note)
            time.sleep(POLL_SECONDS)
        raise RunError(f'no other driver of run "{self.run}" said "{name}"')


class Writers(Night):
    def __init__(self, cluster: Cluster, options: Options, rate: int, logs: Path):
        super().__init__(cluster, dataclasses.replace(options, sessions=0, dump_workers=0), rate,
                         logs)
        self.warm_up = warm_up_seconds(options.sessions)
        self.board = Board(cluster, f"{options.spread} at {rate}")
        self.board.open()

    def start_reports(self) -> None:
        self.hear_all("ready")
        self.board.post("start")
        time.sleep(self.warm_up)

    def finish_dump(self) -> None:
        parts = self.hear_all("done")
        self.outcome.reports = merged_reports([part["reports"] for part in parts])
        self.outcome.dump = merged_dump([part["dump"] for part in parts])
        self.outcome.answers += [Answer(f"{node}: {answer['claim']}", answer["problems"])
                                 for node, part in zip(self.cluster.replicas, parts)
                                 for answer in part["answers"]]

    def hear_all(self, word: str) -> list[Any]:
        return [self.board.wait_for(f"{word} {part}") for part in range(len(self.cluster.replicas))]


class Part(Night):
    """Part 0 exports the dump's snapshot."""

    def __init__(self, cluster: Cluster, options: Options, rate: int, logs: Path):
        super().__init__(cluster, dataclasses.replace(options, clients=0), rate, logs)
        self.board = Board(cluster, f"{options.spread} at {rate}")
        self.board.wait_for("open")

    def run(self) -> Outcome:
        with self.stack:
            self.connect_clients()
            self.board.post(f"ready {self.options.part}")
            self.board.wait_for("start")
            self.start_reports()
            self.finish_reports(*self.apply_load())
            self.finish_dump()
        self.board.post(f"done {self.options.part}", dataclasses.asdict(self.outcome))
        return self.outcome

    def start_dump(self, snapshot: str = "") -> None:
        if self.options.part == 0:
            super().start_dump()
            self.board.post("snapshot", self.snapshot)
        else:
            super().start_dump(self.board.wait_for("snapshot"))


def merged_reports(parts: list[dict[str, Any] | None]) -> figures.Reports | None:
    """The percentiles are of all reports, as on one machine. A kind's is the worst replica's."""
    found = [figures.Reports(**part) for part in parts if part]
    if not found:
        return None
    counts = [(ms, count) for part in found for ms, count in part.counts_by_ms]
    times = np.repeat([ms for ms, _ in counts], [count for _, count in counts])
    return figures.Reports(
        per_second=sum(part.per_second for part in found),
        p50_ms=figures.percentile(times, 50), p99_ms=figures.percentile(times, 99),
        counts_by_ms=counts, worst_replicas_p99_ms=max(part.p99_ms for part in found),
        cancelled=sum(part.cancelled for part in found),
        p99_ms_by_kind={kind: max(part.p99_ms_by_kind[kind] for part in found)
                        for kind in found[0].p99_ms_by_kind})


def merged_dump(parts: list[dict[str, Any] | None]) -> figures.Dump | None:
    found = [figures.Dump(**part) for part in parts if part]
    if not found:
        return None
    return figures.Dump(sum(part.mb_per_second for part in found),
                        sum(part.passes for part in found),
                        [message for part in found for message in part.cancelled])


def night_for(cluster: Cluster, options: Options, rate: int, logs: Path) -> Night:
    kind = Night if not options.spread else Writers if options.part is None else Part
    return kind(cluster, options, rate, logs)
