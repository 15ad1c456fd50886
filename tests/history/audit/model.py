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


def shape(count: int, txn: int) -> str:
    return " ".join(f'{{"id":{row},"c{count}":{txn}}}' for row in range(1, SHAPED_ROWS + 1))
