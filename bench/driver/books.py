"""What check.sql checks, for data too large to sort: one pass, in ranges, with no temporary file.

Each account has a weight of its own. If every balance is its opening plus what came in less what
went out, the weighted sums of both sides are equal. Money in a wrong account parts them.
"""

import contextlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from .cluster import Cluster, Node, Session, value_of

SESSIONS_ON_NODE = 2
WEIGHT = "({0} * {0} % 2147483647)"  # No two of the first billion are alike.
ACCOUNTS = f"""SELECT count(*), sum(id), sum(balance - opening_balance),
    sum((balance - opening_balance) * {WEIGHT.format("id")}) FROM accounts WHERE {{ids}}"""
TRANSFERS = f"""SELECT count(*) FILTER (WHERE id <= {{accounts}}),
    count(*) FILTER (WHERE amount <= 0 OR from_account = to_account
                     OR least(from_account, to_account) < 1
                     OR greatest(from_account, to_account) > {{accounts}}),
    sum(amount * ({WEIGHT.format("to_account")} - {WEIGHT.format("from_account")}))
    FROM transfers WHERE {{ids}}"""


def id_ranges(accounts: int, count: int) -> list[str]:
    """Between them they hold every id, even one that should not exist."""
    cuts = [accounts * number // count for number in range(1, count)]
    return [f"{low} AND {high}" for low, high in zip(["true", *(f"id > {cut}" for cut in cuts)],
                                                     [*(f"id <= {cut}" for cut in cuts), "true"])]


@contextlib.contextmanager
def snapshot_of(cluster: Cluster, node: Node) -> Iterator[str]:
    with cluster.connect(node) as exporter:
        exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        yield value_of(exporter, "SELECT pg_export_snapshot()")


def sums(session: Session, query: str, ids: str, accounts: int) -> list[int]:
    """In cents, as integers, since Python's decimals round."""
    row = session.execute(query.format(ids=ids, accounts=accounts).encode()).fetchall()[0]
    return [int(format(Decimal(value or 0), ".2f").replace(".", "")) for value in row]


def broken_books(cluster: Cluster, nodes: list[Node], accounts: int, snapshot: str) -> list[str]:
    """Each of the nodes reads a share of the snapshot."""
    def read(node: Node, ids: str) -> list[int]:
        with cluster.connect(node) as session:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;"
                            f"SET TRANSACTION SNAPSHOT '{snapshot}'")
            return sums(session, ACCOUNTS, ids, accounts) + sums(session, TRANSFERS, ids, accounts)

    readers = nodes * SESSIONS_ON_NODE
    with ThreadPoolExecutor(len(readers)) as pool:
        parts = list(pool.map(read, readers, id_ranges(accounts, len(readers))))
    count, id_sum, made, held, loaded, odd, moved = map(sum, zip(*parts))
    return [problem for problem, is_there in {
        f"{made} cents were made": made != 0,
        "balances do not follow from the transfers": held != moved,
        f"the ids of {count // 100} accounts are not 1 to {accounts}":
            (count, id_sum) != (100 * accounts, 50 * accounts * (accounts + 1)),
        f"{loaded // 100} of the {accounts} loaded transfers are left": loaded != 100 * accounts,
        f"{odd // 100} transfers are not positive, or not between two accounts": odd != 0,
    }.items() if is_there]
