"""The checks of a finished run. Each gives an Answer, which is right if it lists no problem."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from .books import broken_books, snapshot_of
from .cluster import USE_NO_OTHER_NODE, Cluster, Node, Session
from .data import RowCounts, count_rows
from .pgbench import HOLD, PAY, SETTLE, Log
from .processes import NIGHT, RunError, run

CHECK = NIGHT / "check.sql"
INVARIANTS = 4
NEARLY_EMPTY_QUEUE = 10_000


@dataclass
class Answer:
    claim: str
    problems: list[str]


def broken_invariants(cluster: Cluster, node: Node, snapshot: str | None = None,
                      script: Path = CHECK) -> list[str]:
    before = ["-c", "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY",
              "-c", f"SET TRANSACTION SNAPSHOT '{snapshot}'"] if snapshot else []
    try:
        lines = run(cluster.psql(node, "-c", USE_NO_OTHER_NODE, *before, "-f", script),
                    env=cluster.environment).splitlines()
    except RunError as error:
        return [str(error)]
    if len(lines) != INVARIANTS:
        return [f"{node}: {script.name} printed {lines}"]
    return [f"{node}: {line}" for line in lines if not line.endswith("|0")]


def check_every_node(cluster: Cluster, script: Path = CHECK) -> Answer:
    with ThreadPoolExecutor(len(cluster.nodes)) as pool:
        found = pool.map(lambda node: broken_invariants(cluster, node, None, script), cluster.nodes)
    return Answer(f"{script.name} gives zeros on the primary and {len(cluster.replicas)} replicas",
                  [problem for problems in found for problem in problems])


def check_in_ranges(cluster: Cluster, accounts: int, snapshot: str | None = None) -> Answer:
    with snapshot_of(cluster, cluster.primary) as newest:
        problems = broken_books(cluster, cluster.nodes, accounts, snapshot or newest)
    return Answer(f"the books balance in the {'exported' if snapshot else 'last'} snapshot, of "
                  f"which {len(cluster.nodes)} nodes each read a share", problems)


def check_structure(cluster: Cluster, program: Path) -> Answer:
    problems = []
    try:
        run([program, "check", "-j", "4", "-d", cluster.primary.conninfo], env=cluster.environment)
    except RunError as error:
        problems.append(str(error))
    return Answer("`baton check` finds every node's trees and indexes sound", problems)


def check_acknowledgements(cluster: Cluster, before: RowCounts, committed: Log,
                           purged: int = 0, above: int | None = None, unheard: int = 0,
                           holds_in_doubt: int = 0) -> Answer:
    """Exactly `unheard` more payments committed with no reply, and some holds or settles may have.
    """
    transfers = before.transfers + committed.count(PAY) + unheard - purged
    holds = before.holds + committed.count(HOLD) - committed.count(SETTLE)
    with ThreadPoolExecutor(len(cluster.nodes)) as pool:
        counts = list(pool.map(lambda node: count_rows(cluster, node, above), cluster.nodes))
    if abs(counts[0].holds - holds) <= holds_in_doubt:
        holds = counts[0].holds
    problems = []
    for node, found in zip(cluster.nodes, counts):
        if found.transfers != transfers:
            problems.append(f"{node} has {found.transfers} transfers, not {transfers}")
        # A settle that finds the queue empty deletes nothing.
        if found.holds != holds and min(before.holds, holds) > NEARLY_EMPTY_QUEUE:
            problems.append(f"{node} has {found.holds} holds, not {holds}")
    return Answer(f"{committed.count(PAY):,} acknowledged payments "
                  + (f"and {unheard} whose replies were lost " if unheard else "")
                  + "equal the new transfers, and the queue adds up, on every node", problems)


class HeldSnapshot:
    """An open transaction, which must see at the end what it saw at the start."""

    def __init__(self, session: Session):
        self.session = session
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        self.first = self.summary()

    def summary(self) -> list[object]:
        return [self.session.execute(sql).fetchall() for sql in (
            "SELECT count(*), sum(balance), max(updated_at) FROM accounts",
            "SELECT count(*), sum(amount) FROM transfers", "SELECT count(*), sum(id) FROM holds")]

    def check(self) -> Answer:
        last = self.summary()
        return Answer("the held snapshot saw no change",
                      [] if last == self.first else [f"it saw {self.first}, then {last}"])
