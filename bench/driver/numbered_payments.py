"""Payments that can be told apart, for writers whose primary will be killed.

A count of rows cannot check those: a payment that committed with no reply would stand in for one
that was acknowledged and lost. So each writer numbers its invoices, and its log says which numbers
were acknowledged. The statements are the night's own.
"""

import re
from pathlib import Path

import numpy as np

from .cluster import USE_NO_OTHER_NODE, Cluster, Node
from .pgbench import PAY, Integers, read_columns
from .processes import NIGHT, RunError, run

FIRST_INVOICE = 10**8  # The night's own are all below this.
INVOICE = "substr(memo, 9)::bigint"


def numbering(writer_arguments: list[str], clients: int, folder: Path) -> list[str]:
    """The same arguments, with a copy of the payments' script that numbers the invoices."""
    option = [each for each in writer_arguments if each.startswith("--file=")][PAY]
    name, weight = option.removeprefix("--file=").split("@")
    lines = (rf"\\set invoice {FIRST_INVOICE} + :paid * {clients} + :client_id" "\n"
             r"\\set paid :paid + 1")
    script, changes = re.subn(r"^\\set invoice .*$", lines, (NIGHT / name).read_text(), flags=re.M)
    if changes != 1:
        raise RunError(f"{name} does not set its invoice once")
    copy = folder.resolve() / "numbered-pay.sql"
    copy.write_text(script)
    return ["--define=paid=0", *(f"--file={copy}@{weight}" if each == option else each
                                 for each in writer_arguments)]


def numbered_rows(last_earlier_id: int) -> str:
    return f"id > {last_earlier_id} AND length(memo) >= {len(f'invoice {FIRST_INVOICE}')}"


def acknowledged_and_in_doubt(logs: list[Path], clients: int) -> tuple[Integers, Integers]:
    """The invoices, by pgbench's logs. Only each writer's next one is in doubt."""
    client, latency, script = read_columns(logs, (0, 2, 3))
    payers, is_acknowledged = client[script == PAY], latency[script == PAY] >= 0
    order = np.argsort(payers, kind="stable")
    counts = np.bincount(payers, minlength=clients)
    turns = np.arange(len(order)) - np.repeat(np.cumsum(counts) - counts, counts)
    invoices = FIRST_INVOICE + turns * clients + payers[order]
    return invoices[is_acknowledged[order]], FIRST_INVOICE + counts * clients + np.arange(clients)


def check_invoices(cluster: Cluster, rows: str, acknowledged: Integers,
                   in_doubt: Integers) -> tuple[int, list[str]]:
    """How many of those in doubt are stored, and what is wrong on any node. `rows` is a condition
    that the numbered transfers meet, and no others."""
    def ask(node: Node, sql: str) -> str:
        return run(cluster.psql(node, "-c", USE_NO_OTHER_NODE, "-c", sql), env=cluster.environment)

    invoices = f"SELECT {INVOICE} AS invoice FROM transfers WHERE {rows}"
    stored = np.fromstring(ask(cluster.primary, f"COPY ({invoices}) TO STDOUT"), np.int64, sep="\n")
    problems = payment_problems(stored, acknowledged, in_doubt)
    digest = f"SELECT count(*), sum(invoice) FROM ({invoices}) numbered"
    if len({ask(node, digest) for node in cluster.nodes}) != 1:
        problems.append("the nodes have different payments")
    return int(np.isin(in_doubt, stored).sum()), problems


def payment_problems(stored: Integers, acknowledged: Integers, in_doubt: Integers) -> list[str]:
    distinct, allowed = np.unique(stored), np.concatenate([acknowledged, in_doubt])
    counts = {"stored twice": len(stored) - len(distinct),
              "acknowledged and lost": len(np.setdiff1d(acknowledged, distinct, True)),
              "stored, but refused or never sent": len(np.setdiff1d(distinct, allowed, True))}
    return [f"{count} payments were {what}" for what, count in counts.items() if count]
