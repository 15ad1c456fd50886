"""A client that reads the snapshots of past moments, and the checks on those.

It needs the nodes to have its own clock, and that clock not to be stepped.
"""

import contextlib
import time
from collections.abc import Iterator

from .clients import BEGIN_READ, Client, Shared, read_view
from .evidence import Evidence, name
from .records import Operation
from .wire import Failure, Session

HISTORY_SECONDS = 15
CLOCK_SLACK_SECONDS = 0.001  # Between its readings of the two clocks.


class Rewinder(Client):
    def __init__(self, shared: Shared, seed: str):
        super().__init__(shared, seed)
        self.began = time.monotonic()

    def step(self) -> None:
        self.shared.rest(self.chance.uniform(0, 0.1))
        before, wall, now = time.monotonic(), time.time(), time.monotonic()
        ago = min(self.chance.choice([0, 0.1, 1, 1]) * self.chance.uniform(0, HISTORY_SECONDS - 1),
                  now - self.began)
        if now - before > CLOCK_SLACK_SECONDS / 2:
            return
        with (contextlib.suppress(Failure),
              self.operation("import", "rewind", self.any_node()) as (session, op)):
            op.moment = now - ago
            token, = session.row(f"SELECT baton_snapshot_at(to_timestamp({wall - ago:.6f}))")
            session.ask(BEGIN_READ, f"SET TRANSACTION SNAPSHOT '{token}'")
            op.views.append(read_view(session, with_scans=True))
            session.ask("COMMIT")
            if self.chance.random() < 0.5:
                look_back(session, op, token)


def look_back(session: Session, op: Operation, token: str) -> None:
    """Reads the same rows from the present. The shaped table's columns are others by now."""
    def in_past(query: str) -> str:
        for table in "audit_lanes", "audit_queue":
            query = query.replace(f"FROM {table}", f"FROM baton_rows_at(NULL::{table}, '{token}')")
        return query
    try:
        view = read_view(session, with_scans=True, rewrite=in_past)
    except Failure as failure:
        if 'column "tag"' not in str(failure) or failure.sqlstate != "42804":  # It was wider.
            raise
        return
    view.shape = op.views[0].shape
    op.views.append(view)


def past_moments_are_exact(evidence: Evidence) -> Iterator[str]:
    last_begun = evidence.ledger.greatest_included(lambda op: op.start)
    first_missing = evidence.ledger.least_excluded(lambda op: op.outcome == "ok" and op.end)
    for op, view in evidence.sightings:
        if op.moment:
            (began, included), (ended, excluded) = last_begun(view), first_missing(view)
            if began > op.moment + CLOCK_SLACK_SECONDS:
                yield f"{name(op)} saw {included}, which began {began - op.moment:.6f} s later"
            if ended < op.moment - CLOCK_SLACK_SECONDS:
                yield f"{name(op)} lacks {excluded}, acknowledged {op.moment - ended:.6f} s before"


def the_history_has_no_gap(evidence: Evidence) -> Iterator[str]:
    excuses = [fault for fault in evidence.history.faults
               if fault.name in ("recover", "small_retention")]
    for op in evidence.operations:
        if (op.moment and ("no snapshot for that time" in op.message or op.sqlstate == "42704")
                and op.end < op.moment + HISTORY_SECONDS
                and not any(fault.start - HISTORY_SECONDS <= op.moment <= fault.end + 1
                            for fault in excuses)):
            yield f"{name(op)} asked for {op.moment:.6f}, and got {op.message!r}"


CHECKS = [past_moments_are_exact, the_history_has_no_gap]
