"""The tables that the clients use, laid out so that every answer has one right value.

A lane is a counter. A transaction advances a few lanes by one, and for each adds an entry that
says who made that count. So the entries left at the end give each lane's order of commits, and the
counts in a snapshot say exactly which transactions it includes. The rest follows from the counts:

- The queue has SLOTS wide rows for each of a lane's last WINDOW counts, so its pages split at one
  end of each lane and merge at the other.
- The shaped table's one column of values is named after the count of SHAPE_LANE.
"""

import hashlib
from collections.abc import Iterable

LANES = 16
SHAPE_LANE = 0
WINDOW = 8
SLOTS = 4
SHAPED_ROWS = 3


def queue_item(lane: int, count: int, slot: int, txn: int) -> str:
    return f"{lane}:{count}:{slot}:{txn}"


def digest(items: Iterable[str]) -> str:
    listed = list(items)
    return f"{len(listed)} rows {hashlib.sha1(' '.join(listed).encode()).hexdigest()[:12]}"


def change(kind: str, table: str, **values: object) -> str:
    return f"{kind} {table} {values!s}".replace("'", "")


def changes(lane: int, count: int, txn: int, previous: int, serial: int) -> list[str]:
    """What the change stream must say of one step in a lane."""
    rows = [change("U", "audit_lanes", lane=lane, n=count, txn=txn, previous=previous),
            change("I", "audit_entries", lane=lane, n=count, txn=txn, serial=serial)]
    for slot in range(SLOTS):
        rows.append(change("I", "audit_queue", lane=lane, n=count, slot=slot, txn=txn,
                           tag=(txn * 7 + slot) % 1000, pad=str(txn) * 40))
        if count > WINDOW:
            rows.append(change("D", "audit_queue", lane=lane, n=count - WINDOW, slot=slot))
    return rows


def shape(count: int, txn: int) -> str:
    return " ".join(f'{{"id":{row},"c{count}":{txn}}}' for row in range(1, SHAPED_ROWS + 1))
