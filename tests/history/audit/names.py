"""Clients that keep snapshots under a name, drop them and import them, and the checks on those.

One client keeps and drops, one step after another, and uses each name again and again. It takes a
new name once it does not know what became of a step, since that step may still take effect.
"""

import contextlib
import math
from collections import defaultdict
from collections.abc import Iterator

from .clients import BEGIN_READ, Client, Shared, read_view
from .evidence import Evidence, name
from .records import Operation, View
from .wire import Failure

CLOCK_SLACK_SECONDS = 1  # An expiry goes by the primary's clock.


def is_undecided(op: Operation) -> bool:
    return op.outcome != "ok" and op.sqlstate in ("", "57P01")


class NameReader(Client):
    def step(self) -> None:
        self.shared.rest(self.chance.uniform(0, 0.2))
        if self.shared.names:
            self.import_by_name(self.shared.names[-1])

    def import_by_name(self, wanted: str) -> None:
        with (contextlib.suppress(Failure),
              self.operation("import", "import_by_name", self.any_node()) as (session, op)):
            op.name = wanted
            session.ask(BEGIN_READ, f"SET TRANSACTION SNAPSHOT '{op.name}'")
            op.views.append(read_view(session, with_scans=True))
            session.ask("COMMIT")


class Namer(NameReader):
    """Imports just after each step too, while some replica has yet to replay it."""

    def __init__(self, shared: Shared, seed: str):
        super().__init__(shared, seed)
        self.name = self.new_name()
        self.to_drop: list[str] = []

    def new_name(self) -> str:
        self.shared.names.append(f"audit_{self.chance.getrandbits(32)}")
        return self.shared.names[-1]

    def step(self) -> None:
        while self.to_drop:
            with self.operation("name", "drop_snapshot", self.any_node()) as (session, drop):
                drop.name = self.to_drop[-1]
                session.ask(f"SELECT baton_drop_snapshot('{drop.name}')")
            if drop.outcome != "ok" and drop.sqlstate != "42704":
                self.name = self.new_name()
                return
            self.import_by_name(self.to_drop.pop())
        self.shared.rest(self.chance.choice([0] * 9 + [1]))
        with self.operation("name", "keep_snapshot", self.any_node()) as (session, keep):
            keep.name, keep.lifetime = self.name, self.chance.choice([0.5, 120, 120, 120])
            session.ask(BEGIN_READ)
            keep.views.append(read_view(session))
            self.to_drop.append(keep.name)
            session.ask(f"SELECT baton_keep_snapshot('{keep.name}', '{keep.lifetime} s')", "COMMIT")
        if keep.outcome != "ok":
            self.name = self.new_name()
        self.import_by_name(keep.name)
        self.shared.rest(self.chance.choice([0] * 12 + [0.3, 2, 8]))


def lives(evidence: Evidence) -> dict[str, list[tuple[Operation, float, float]]]:
    """By name, each keep that may have worked, with the earliest and latest that it ended."""
    steps = defaultdict(list)
    for op in sorted(evidence.operations, key=lambda op: op.start):
        if op.kind == "name" and (op.outcome == "ok" or is_undecided(op)):
            steps[op.name].append(op)
    found = defaultdict(list)
    for each, ops in steps.items():
        dropping = dropped = math.inf
        for op in reversed(ops):
            if op.form == "drop_snapshot":
                dropping, dropped = op.start, op.end if op.outcome == "ok" else dropped
            elif op.outcome == "ok":
                found[each].append((op, min(dropping, op.start + op.lifetime - CLOCK_SLACK_SECONDS),
                                    min(dropped, op.end + op.lifetime + CLOCK_SLACK_SECONDS)))
            elif op.views:
                found[each].append((op, -math.inf, math.inf))
    return found


def rows_of(view: View) -> object:
    return view.counts, view.writers, view.shape


def names_show_what_was_kept(evidence: Evidence) -> Iterator[str]:
    kept = lives(evidence)
    for op in evidence.operations:
        if op.form == "import_by_name" and op.views and not any(
                keep.start < op.end and op.start < gone and rows_of(keep.views[0]) == rows_of(view)
                for keep, _, gone in kept[op.name] for view in op.views[:1]):
            yield f"{name(op)} saw {op.views[0].counts}, which {op.name} did not stand for then"


def kept_snapshots_last(evidence: Evidence) -> Iterator[str]:
    """Only the retention limit ends one, and only a recovery puts its name in doubt."""
    kept = lives(evidence)

    def followed(cause: str, keep: Operation, op: Operation) -> bool:
        return any(fault.name == cause and fault.start <= op.end and keep.start <= fault.end
                   for fault in evidence.history.faults)
    for op in evidence.operations:
        is_in_doubt = "is in doubt" in op.message
        is_gone = op.sqlstate in ("42704", "22023") or "retention limit" in op.message
        cause = "recover" if is_in_doubt else "small_retention"
        if op.name and op.form != "keep_snapshot" and (is_in_doubt or is_gone):
            for keep, lasted, _ in kept[op.name]:
                if keep.end < op.start and op.end < lasted and not followed(cause, keep, op):
                    yield f"{name(op)} got {op.message!r}, though {name(keep)} had kept {op.name}"


CHECKS = [names_show_what_was_kept, kept_snapshots_last]
