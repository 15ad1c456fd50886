"""A client that asks any node what became of transactions, by the IDs that their writers saw."""

from .clients import Client


class Asker(Client):
    """Half of its questions are about commits whose answer was lost."""

    def step(self) -> None:
        self.shared.rest(self.chance.uniform(0, 0.05))
        writes = self.chance.choice([self.shared.unanswered, self.shared.latest])
        if not writes:
            return
        write = self.chance.choice(writes)
        with self.operation("outcome", "ask_status", self.any_node()) as (session, operation):
            operation.txn = write.txn
            operation.status, = session.row(f"SELECT pg_xact_status('{write.xid}')")
