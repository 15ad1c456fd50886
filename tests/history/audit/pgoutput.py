"""Reads the change stream as PostgreSQL's manual describes it: pgoutput 1, with values as text."""

import json
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field

from . import model
from .records import Delivery
from .wire import Session

FOLLOWED = {"audit_lanes", "audit_entries", "audit_queue", "audit_shaped"}
MALFORMED = "malformed"  # Stands where a SQLSTATE would.
DATA_HEADER_BYTES = 25


@dataclass
class Changes:
    """One transaction's, so far."""
    txn: int = 0
    rows: list[str] = field(default_factory=list)
    shaped: list[str] = field(default_factory=list)


def read_relation(body: bytes) -> tuple[str, list[str]]:
    _, table, rest = body.split(b"\0", 2)
    columns, rest = [], rest[3:]
    while rest:
        column, rest = rest[1:].split(b"\0", 1)
        columns.append(column.decode())
        rest = rest[8:]
    return table.decode(), columns


def read_values(row: bytes) -> Iterator[str | None]:
    at = 2
    for _ in range(int.from_bytes(row[:2])):
        if row[at:at + 1] == b"t":
            end = at + 5 + int.from_bytes(row[at + 1:at + 5])
            yield row[at + 5:end].decode()
            at = end
        else:
            yield None
            at += 1


class Stream:
    """A session after START_REPLICATION. A message out of place raises ValueError or KeyError."""

    def __init__(self, session: Session):
        self.session = session
        self.relations: dict[bytes, tuple[str, list[str]]] = {}
        self.open: Changes | None = None
        self.position = 0  # The server has sent every commit up to here.

    def receive(self, seconds: float) -> Delivery | None:
        """Takes at most one message, and returns the transaction that it ends, if that is ours."""
        message = self.session.receive_copy(seconds)
        if message[:1] == b"k" and self.open is None:
            self.position = max(self.position, int.from_bytes(message[1:9]))
        if message[:1] != b"w":
            return None
        kind, body = chr(message[DATA_HEADER_BYTES]), message[DATA_HEADER_BYTES + 1:]
        if (kind == "B") != (self.open is None):
            raise ValueError(f"message {kind} is out of place")
        changes = self.open = self.open or Changes()
        if kind == "R":
            self.relations[body[:4]] = read_relation(body[4:])
        elif kind in "IUD":
            self.add_row(changes, kind, *self.relations[body[:4]], body[5:])
        elif kind == "C":
            self.open, self.position = None, int.from_bytes(body[9:17])
            if changes.rows or changes.shaped:
                return Delivery(self.position, changes.txn, model.digest(sorted(changes.rows)),
                                " ".join(sorted(changes.shaped)))
        return None

    def add_row(self, changes: Changes, kind: str, table: str, columns: list[str],
                row: bytes) -> None:
        if table not in FOLLOWED:
            return
        values = {column: value for column, value in zip(columns, read_values(row), strict=True)
                  if value is not None}
        if table == "audit_shaped":
            changes.shaped.append(json.dumps({column: int(value) for column, value
                                              in values.items()}, separators=(",", ":")))
            return
        changes.rows.append(model.change(kind, table, **values))
        if table == "audit_entries":
            changes.txn = int(values["txn"])

    def confirm(self, position: int) -> None:
        self.session.send_copy(struct.pack("!cQQQQ?", b"r", position, position, position, 0, False))
