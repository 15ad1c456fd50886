"""A history: the files that clients write and the checker reads, one JSON record a line.

Times are seconds on the monotonic clock of the one machine that runs every client. Nodes are
numbered by their place in the list of hosts.
"""

import json
import threading
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

Outcome = Literal["ok", "failed", "unknown"]
Kind = Literal["write", "read", "import", "upkeep", "stream", "rule", "grant", "purse", "outcome",
               "copy", "posting", "payment", "name", "cell"]
Why = Literal["stopped or led", "replaced its data"]


@dataclass
class View:
    """The database as one snapshot showed it. model.py says what that should be."""
    end: float
    counts: list[int]  # By lane.
    writers: list[int]  # By lane, the transaction that made that count.
    shape: str
    scans: dict[str, str] = field(default_factory=dict)  # The queue's digest, by way of reading it.
    totals: dict[str, list[int]] = field(default_factory=dict)  # Of large tables. Each list agrees.


@dataclass
class Delivery:
    """A transaction, as the change stream gave it."""
    lsn: int
    txn: int
    changes: str  # A digest.
    shape: str  # The rows that it wrote to the shaped table.


@dataclass
class Operation:
    """One transaction. It is `unknown` only if its commit was sent and nothing came back."""
    kind: Kind
    form: str
    node: int
    on_primary: bool  # The session had been told so before `start`.
    start: float
    end: float = 0
    outcome: Outcome = "failed"
    sqlstate: str = ""
    message: str = ""
    connected: float = 0  # When its session began.
    views: list[View] = field(default_factory=list)  # If several, of one REPEATABLE READ snapshot.
    serials: list[int] = field(default_factory=list)  # Sequence values that it was given.
    # Writes.
    txn: int = 0
    lanes: list[int] = field(default_factory=list)  # Those that it meant to advance.
    saw: list[list[int]] = field(default_factory=list)  # Lane, count and writer, under a row lock.
    commit_lsn: int = 0
    xid: int = 0  # If it asked.
    wrote_shaped_rows: bool = False
    # Reads.
    waited_for: int = 0  # WAIT FOR LSN succeeded with this, before the first view.
    token: str = ""  # Exported or imported.
    status: str = ""  # What pg_xact_status said of `txn`.
    # Kept snapshots, as names.py describes them.
    name: str = ""
    lifetime: float = 0
    moment: float = 0  # Whose snapshot it asked for, as past.py describes.
    # The change stream.
    subscription: str = ""  # One life of a slot.
    position: int = 0  # Where the slot starts, was asked to resume, or was to be drained to.
    deliveries: list[Delivery] = field(default_factory=list)
    # Constraints and grants, as guards.py describes them.
    rules: dict[str, int] = field(default_factory=dict)  # Rows that break each rule in force.
    access: list[int] = field(default_factory=list)  # The node's count before and after a peek.
    # Locks, as purses.py describes them.
    purse: int = 0
    locked_at: float = 0
    withdrawn: int = 0  # The last number that it saw afterwards.
    # Functions, triggers and partitions, as postings.py describes them.
    odd_rows: dict[str, int] = field(default_factory=dict)
    listened_from: list[int] = field(default_factory=list)  # The lanes' counts, just after LISTEN.
    heard: list[int] = field(default_factory=list)  # Transactions, before its view.
    # Payments, as payments.py describes them.
    key: int = 0
    paid: bool = False  # Its commit was acknowledged, and it had found the key unused.
    # Serializable transactions, as cells.py describes them.
    bounds: list[list[int]] = field(default_factory=list)  # A cell, its least count and its most.
    ways: list[str] = field(default_factory=list)  # In which it read them.
    marked: list[int] = field(default_factory=list)


@dataclass
class Final:
    """What one node holds after the run."""
    node: int
    entries: list[list[int]]  # Lane, count, transaction and serial.
    view: View
    entries_by_index: int
    books: list[int]  # pgbench's four totals.
    queued_bytes: int = 0  # Of changes to pages that were not in memory, since it last started.
    tables: dict[str, str] = field(default_factory=dict)  # A digest of all the rows of each.
    paid_keys: list[int] = field(default_factory=list)
    marks: list[list[int]] = field(default_factory=list)  # Cell, count and transaction.
    spared_reads: int = 0  # By filters, since it last started.


@dataclass
class Fault:
    name: str
    start: float
    end: float
    may_end_snapshots: bool = False  # By a lapsed lease, or the retention limit.
    may_cause: list[str] = field(default_factory=list)  # SQLSTATEs that the manual gives for it.
    passed_over_an_epoch: bool = False  # Of a recovery, which then doubts the last commits.


@dataclass
class Turn:
    """A node ended all its sessions, or may have."""
    node: int
    at: float
    why: Why


@dataclass
class Incident:
    """A node ended unasked, or the cluster did not open when it should have."""
    text: str


@dataclass
class History:
    operations: list[Operation] = field(default_factory=list)
    finals: list[Final] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    incidents: list[Incident] = field(default_factory=list)
    turns: list[Turn] = field(default_factory=list)


class Journal:
    """One file of a history. Thread-safe."""

    def __init__(self, folder: Path, name: str):
        self.file = (folder / f"{name}.jsonl").open("x", buffering=1)
        self.lock = threading.Lock()

    def add(self, record: Operation | Final | Fault | Turn | Incident) -> None:
        line = json.dumps([type(record).__name__, record], default=vars, separators=(",", ":"))
        with self.lock:
            self.file.write(line + "\n")

    def close(self) -> None:
        self.file.close()


def load(folder: Path) -> History:
    history = History()
    for path in sorted(folder.glob("*.jsonl")):
        with path.open() as lines:
            for line in lines:
                add_record(history, *json.loads(line))
    return history


def add_record(history: History, kind: str, fields: dict[str, Any]) -> None:
    if kind == "Operation":
        fields["views"] = [View(**view) for view in fields["views"]]
        fields["deliveries"] = [Delivery(**delivery) for delivery in fields["deliveries"]]
        history.operations.append(Operation(**fields))
    elif kind == "Final":
        fields["view"] = View(**fields["view"])
        history.finals.append(Final(**fields))
    elif kind == "Fault":
        history.faults.append(Fault(**fields))
    elif kind == "Turn":
        history.turns.append(Turn(**fields))
    else:
        history.incidents.append(Incident(**fields))
