"""A client that reads with baton.fresh_reads on, and the check that no such read is stale."""

from collections.abc import Iterator

from .clients import BEGIN_READ, READ_PATIENCE, Reader, read_view
from .evidence import Evidence, name
from .records import Operation
from .wire import Session

FORMS = {"fresh_glance", "fresh_report"}


class FreshReader(Reader):
    """It is sometimes idle, so that it can ask a deposed primary after the next has committed."""

    def open(self, host: str) -> Session:
        return Session(host, READ_PATIENCE,
                       "-c baton.fresh_reads=on -c baton.fresh_reads_timeout=2s")

    def step(self) -> None:
        self.read(self.chance.choice([self.fresh_glance, self.fresh_glance, self.fresh_report]))
        self.shared.rest(self.chance.choice([0, 0.02, 0.2]))

    def fresh_glance(self, session: Session, operation: Operation) -> None:
        self.glance(session, operation)

    def fresh_report(self, session: Session, operation: Operation) -> None:
        session.ask(BEGIN_READ)
        operation.views += [read_view(session), read_view(session)]
        session.ask("COMMIT")


def fresh_reads_are_never_stale(evidence: Evidence) -> Iterator[str]:
    first_missing = evidence.ledger.least_excluded(lambda op: op.outcome == "ok" and op.end)
    for op, view in evidence.sightings:
        if op.form in FORMS:
            acknowledged, txn = first_missing(view)
            if acknowledged < op.start:
                yield f"{name(op)} lacks {txn}, acknowledged {op.start - acknowledged:.6f} s before"
