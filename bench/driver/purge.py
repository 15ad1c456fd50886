"""Deleting the oldest transfers by key range beside the writers, and watching the space."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from . import data
from .cluster import Cluster, Session, value_of
from .processes import NIGHT

NEWEST_KEPT = 10_000
SAMPLE_SECONDS = 0.25
QUIET_SECONDS = 5  # Cleanup is taken to be over once the size has not changed for so long.
LEAST_CHANGE_BYTES = 1 << 20
PARTS = 4


@dataclass
class Purge:
    rows: int
    longest_delete_seconds: float
    cleanup_seconds: float  # After the last delete.
    per_second: float  # Over the run, or until cleanup ended if that is later.
    first_bytes: int
    most_bytes: list[int]  # In each quarter of the run.
    last_bytes: int


def invariants(cluster: Cluster) -> Path:
    """The script that checks this database's books."""
    if data.has_table(cluster, "night_purges"):
        return Path(__file__).with_name("check_purged.sql")
    return NIGHT / "check.sql"


class Purger:
    def __init__(self, cluster: Cluster, per_second: int, rows_at_once: int):
        """With no rate, it deletes as fast as it can."""
        self.cluster = cluster
        self.per_second = per_second
        self.rows_at_once = rows_at_once
        self.rows = 0
        self.longest = 0.0
        self.last_delete = 0.0
        self.sizes: list[tuple[float, int]] = []
        self.problems: list[str] = []
        self.stopping = threading.Event()
        self.threads = ThreadPoolExecutor()
        with cluster.connect(cluster.primary) as session:
            session.execute("CREATE TABLE IF NOT EXISTS night_purges "
                            "(below bigint PRIMARY KEY, transfers bigint, moment numeric)")

    def start(self, seconds: int) -> None:
        self.began = time.monotonic()
        self.seconds = seconds
        self.deleting = self.threads.submit(self.delete_old_transfers)
        self.watching = self.threads.submit(self.watch_size)

    def delete_old_transfers(self) -> None:
        with self.cluster.connect(self.cluster.primary) as session:
            low = value_of(session, "SELECT min(id) FROM transfers")
            while True:
                due = self.rows / self.per_second if self.per_second else 0
                now = time.monotonic() - self.began
                if max(due, now) >= self.seconds or self.stopping.wait(max(0, due - now)):
                    return
                newest = value_of(session, "SELECT max(id) FROM transfers")
                high = min(low + self.rows_at_once, newest - NEWEST_KEPT)
                if high > low:
                    self.delete(session, low, high)
                    low = high
                else:
                    self.stopping.wait(SAMPLE_SECONDS)

    def delete(self, session: Session, low: int, high: int) -> None:
        began = time.monotonic()
        chosen = f"FROM transfers WHERE id >= {low} AND id < {high}"
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        counted = value_of(
            session, f"INSERT INTO night_purges SELECT {high}, count(*), "
            f"sum(amount * (to_account - from_account)) {chosen} RETURNING transfers")
        deleted = session.execute(f"DELETE {chosen}").rowcount
        session.execute("COMMIT")
        if deleted != counted:
            self.problems.append(f"{deleted} of the {counted} transfers below {high} were deleted")
        self.rows += deleted
        self.last_delete = time.monotonic() - self.began
        self.longest = max(self.longest, time.monotonic() - began)

    def watch_size(self) -> float:
        """Return when the size last changed."""
        changed, noted = 0.0, 0
        while not self.stopping.is_set():
            now, size = time.monotonic() - self.began, data.stored_bytes(self.cluster)
            self.sizes.append((now, size))
            if abs(size - noted) >= LEAST_CHANGE_BYTES:
                changed, noted = now, size
            if self.deleting.done() and now > max(changed, self.seconds) + QUIET_SECONDS:
                break
            self.stopping.wait(SAMPLE_SECONDS)
        return changed

    def finish(self) -> Purge:
        """Wait for the last delete, and then for cleanup."""
        self.deleting.result()
        cleaned = max(self.watching.result(), self.last_delete)
        most = [max((size for when, size in self.sizes if when * PARTS // self.seconds == part),
                    default=0) for part in range(PARTS)]
        return Purge(self.rows, self.longest, cleaned - self.last_delete,
                     self.rows / max(cleaned, self.seconds), self.sizes[0][1], most,
                     self.sizes[-1][1])
