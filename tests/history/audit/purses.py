"""Clients that lock a purse, check what has been withdrawn from it, and withdraw.

Each withdrawal takes the number after the last that it saw. Nothing but the lock keeps two from
taking the same one, and the lock is never on a row that they write.
"""

import time

from .clients import Writer

# By purse: the isolation level, and the lock.
WAYS = [("REPEATABLE READ", "LOCK TABLE audit_table_lock"),
        ("READ COMMITTED", "SELECT FROM audit_row_lock FOR UPDATE"),
        ("READ COMMITTED", "SELECT pg_advisory_xact_lock(1)")]
CREATE = [
    "DROP TABLE IF EXISTS audit_withdrawals, audit_table_lock, audit_row_lock",
    "CREATE TABLE audit_withdrawals (purse int, number bigint)",
    "CREATE INDEX ON audit_withdrawals (purse, number)",
    "CREATE TABLE audit_table_lock ()",
    "CREATE TABLE audit_row_lock AS SELECT 1 AS id",
]


class Withdrawer(Writer):
    """Now and then it only checks, in the transaction after the one that had the lock."""

    def step(self) -> None:
        purse = self.chance.randrange(len(WAYS))
        level, lock = WAYS[purse]
        form = self.chance.choice(["withdraw", "withdraw", "check_later"])
        with self.operation("purse", form, self.find_primary()) as (session, operation):
            session.ask(f"BEGIN ISOLATION LEVEL {level}", lock)
            operation.purse, operation.locked_at = purse, time.monotonic()
            if form == "check_later":
                session.ask(self.chance.choice(["COMMIT", "ROLLBACK"]))
            operation.withdrawn = int(session.row(
                f"SELECT coalesce(max(number), 0) FROM audit_withdrawals WHERE purse = {purse}")[0])
            if form == "withdraw":
                self.shared.rest(self.chance.uniform(0, 0.02))
                number = operation.withdrawn + 1
                session.ask(f"INSERT INTO audit_withdrawals VALUES ({purse}, {number})", "COMMIT")
        self.shared.rest(self.chance.uniform(0, 0.01))
