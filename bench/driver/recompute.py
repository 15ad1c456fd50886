"""Checks the reports' answers by working them out again from plain rows in the same snapshot.

The plain queries only filter. Sorting, limits, joins and sums are done here.
"""

import random
import re
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable
from decimal import Decimal
from typing import Any

import psycopg

from .cluster import Cluster, Session, value_of
from .processes import NIGHT

Rows = list[tuple[Any, ...]]
Check = Callable[[Session, random.Random, int], tuple[Rows, Rows]]

SECONDS_BETWEEN_SAMPLES = 0.5


def rows(session: Session, sql: str) -> Rows:
    return session.execute(sql).fetchall()


def report(session: Session, name: str, **variables: int) -> Rows:
    lines = (NIGHT / "reports" / f"{name}.sql").read_text().splitlines()
    sql = "\n".join(line for line in lines if not line.startswith(("\\", "--")))
    return rows(session, re.sub(r":(\w+)", lambda match: str(variables[match[1]]), sql))


def totals(amounts: Iterable[tuple[Any, Decimal]]) -> list[tuple[Any, int, Decimal]]:
    """Each key, with its count and sum."""
    groups = defaultdict(list)
    for key, amount in amounts:
        groups[key].append(amount)
    return [(key, len(group), sum(group, Decimal(0))) for key, group in groups.items()]


def newest(session: Session, table: str, columns: str, count: int) -> Rows:
    """The rows with the highest ids, newest first. The columns start with id."""
    highest = value_of(session, f"SELECT max(id) FROM {table}") or 0
    span = count
    while True:
        span *= 2
        found = rows(session, f"SELECT {columns} FROM {table} WHERE id > {highest - span}")
        if len(found) >= count or span >= highest:
            return sorted(found, reverse=True)[:count]


def statement(session: Session, chance: random.Random, accounts: int) -> tuple[Rows, Rows]:
    # A recent payee is as skewed as the payments are. Its newest transfers come from the table, so
    # they are expected even if the index has lost them.
    columns = "id, created_at, amount, memo, from_account, to_account"
    recent = newest(session, "transfers", columns, 100)
    account = chance.choice(recent)[-1]
    answer = report(session, "statement", account=account)
    lowest = answer[-1][0] if len(answer) == 50 else 0
    plain = {row for row in recent if row[-1] == account}
    plain.update(rows(session, f"SELECT {columns} FROM transfers "
                      f"WHERE to_account = {account} AND id >= {lowest}"))
    return answer, [(*row[:4], value_of(session, f"SELECT owner FROM accounts WHERE id = {row[4]}"))
                    for row in sorted(plain, reverse=True)[:50]]


def newest_holds(session: Session, chance: random.Random, accounts: int) -> tuple[Rows, Rows]:
    return (report(session, "newest_holds"),
            newest(session, "holds", "id, account, amount, created_at", 100))


def recent_activity(session: Session, chance: random.Random, accounts: int) -> tuple[Rows, Rows]:
    recent = newest(session, "transfers", "id, to_account, amount", 5000)
    payees = totals((payee, amount) for _, payee, amount in recent)
    payees.sort(key=lambda payee: (-payee[2], payee[0]))
    return report(session, "recent_activity"), list(payees[:10])


def range_summary(session: Session, chance: random.Random, accounts: int) -> tuple[Rows, Rows]:
    first = chance.randint(1, max(1, accounts - 19_999))
    last = first + 19_999
    plain = rows(session, "SELECT region, currency, balance FROM accounts "
                 f"WHERE id >= {first} AND id <= {last}")
    groups = totals((row[:2], row[2]) for row in plain)
    return (report(session, "range_summary", first=first, last=last),
            sorted((*key, count, total) for key, count, total in groups))


CHECKS: list[Check] = [statement, newest_holds, recent_activity, range_summary]


class ReportSampler(threading.Thread):
    """Takes each kind of report and each replica in turn. It checks every kind at least once."""

    def __init__(self, cluster: Cluster, accounts: int):
        super().__init__(daemon=True)
        self.cluster = cluster
        self.accounts = accounts
        self.stopping = threading.Event()
        self.checked = 0
        self.problems: list[str] = []

    def run(self) -> None:
        chance = random.Random(1)
        readers = self.cluster.readers
        while not self.stopping.wait(SECONDS_BETWEEN_SAMPLES) or self.checked < len(CHECKS):
            check = CHECKS[self.checked % len(CHECKS)]
            node = readers[self.checked // len(CHECKS) % len(readers)]
            try:
                with self.cluster.connect(node) as session:
                    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
                    answer, expected = check(session, chance, self.accounts)
                if answer != expected:
                    self.problems.append(f"{check.__name__} on {node}: {answer}, not {expected}")
            except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
                continue  # A cancelled query is not a wrong answer.
            except Exception as error:  # Such as a row that must exist and does not.
                self.problems.append(f"{check.__name__} on {node} failed: {error!r}")
            self.checked += 1

    def stop(self) -> None:
        self.stopping.set()
        self.join()
