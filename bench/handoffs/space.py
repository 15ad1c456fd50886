"""What old versions cost, on a local cluster: in space, in cleanup's work, and to an old reader."""

import contextlib
import math
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import psutil
from driver.baton import BatonUp
from driver.cluster import Node, Session, value_of
from driver.data import wait_for_replicas
from driver.processes import RunError, run

MB = 1 << 20
LANES = 4
LANE_ROWS = 256
ROW_BYTES = 512
UPDATING_CLIENTS = 200
SETTLED_BYTES = MB  # The version pages that are still open for writing stay.
PATIENCE_SECONDS = 120
STORED_BYTES = "SELECT pg_database_size(current_database())"
CHURNED_ROWS = "SELECT md5(string_agg(n || noise, '' ORDER BY lane, n)) FROM space_churn"
# Text that neither compresses nor shares bytes with its last version.
DIGESTS = " || ".join(["sha512(random()::text::bytea)"] * (ROW_BYTES * 3 // 4 // 64))
NOISE = f"replace(encode({DIGESTS}, 'base64'), chr(10), '')"


@dataclass(frozen=True)
class Usage:
    retained: int  # Old versions, as the node counts them.
    stored: int  # Those, and the tree pages that are in use.
    pages: int  # On disk.
    log: int


@dataclass(frozen=True)
class OldRead:
    seen: int  # The old snapshot's value, which must be zero.
    updates: int
    retained: int
    first_ms: float
    first_read_bytes: int
    median_ms: float


def bytes_on_disk(folder: Path) -> int:
    total = 0
    for file in folder.iterdir():
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_blocks * 512
    return total


class Space:
    def __init__(self, up: BatonUp):
        self.up = up
        self.cluster = up.cluster()
        self.primary = psutil.Process(self.cluster.primary.pid)
        self.execute("DROP TABLE IF EXISTS space_churn, space_idle, space_hot",
                     "CREATE TABLE space_churn (lane int, n bigint, noise text, "
                     "PRIMARY KEY (lane, n))",
                     f"INSERT INTO space_churn SELECT n % {LANES}, n / {LANES}, {NOISE} "
                     f"FROM generate_series(0, {LANES * LANE_ROWS - 1}) n",
                     "CREATE TABLE space_idle (n bigserial PRIMARY KEY, noise text)",
                     "CREATE TABLE space_hot (id int PRIMARY KEY, updates bigint, noise text)",
                     "INSERT INTO space_hot VALUES (1, 0, '')")

    def execute(self, *statements: str) -> None:
        with self.cluster.connect(self.cluster.primary) as session:
            for statement in statements:
                session.execute(statement)
        wait_for_replicas(self.cluster)

    def usage(self) -> list[Usage]:
        """Of each node, in the order of their names."""
        return [Usage(node["retained_bytes"] + node["cleanup_bytes"],
                      self.cluster.ask(Node(node["host"], node["port"]), STORED_BYTES),
                      bytes_on_disk(self.up.folder / node["name"] / "pages"),
                      bytes_on_disk(self.up.folder / node["name"] / "log"))
                for node in self.up.status()]

    def churn(self, megabytes: int, deletes: bool = True) -> None:
        """Replace that much of a small table: by deletes and inserts of new keys, or by updates."""
        def churn_lane(lane: int) -> None:
            update = f"UPDATE space_churn SET noise = {NOISE} WHERE lane = {lane}"
            replace = (f"WITH gone AS (DELETE FROM space_churn WHERE lane = {lane} RETURNING n) "
                       f"INSERT INTO space_churn SELECT {lane}, n + {LANE_ROWS}, {NOISE} FROM gone")
            with self.cluster.connect(self.cluster.primary) as session:
                for _ in range(megabytes * MB // (LANES * LANE_ROWS * ROW_BYTES)):
                    session.execute(replace if deletes else update)

        with ThreadPoolExecutor(LANES) as pool:
            list(pool.map(churn_lane, range(LANES)))
        wait_for_replicas(self.cluster)

    def churn_both_ways(self, megabytes: int) -> None:
        """Half by deletes and half by updates. Returns once all of it is cleaned up."""
        self.churn(megabytes // 2)
        self.churn(megabytes // 2, deletes=False)
        self.settle()

    def add_idle_rows(self, megabytes: int) -> None:
        self.execute(*[f"INSERT INTO space_idle (noise) SELECT {NOISE} "
                       f"FROM generate_series(1, {MB // ROW_BYTES})"] * megabytes, "CHECKPOINT")

    def checkpoint(self) -> None:
        """Put everything on disk, as time would."""
        for node in self.cluster.nodes:
            with self.cluster.connect(node) as session:
                session.execute("CHECKPOINT")

    def settle(self) -> None:
        """Return once cleanup has nothing left to do."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while any(node.retained > SETTLED_BYTES for node in self.usage()):
            if time.monotonic() > deadline:
                raise RunError(f"old versions were never given back: {self.usage()}")
            time.sleep(0.1)

    @contextlib.contextmanager
    def snapshot_on(self, node: Node) -> Iterator[Session]:
        with self.cluster.connect(node) as session:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1")
            yield session

    def cleanup_seconds(self) -> float:
        """The CPU time of the primary's cleanup thread."""
        threads = Path(f"/proc/{self.primary.pid}/task")
        for thread in self.primary.threads():
            with contextlib.suppress(FileNotFoundError):
                if (threads / str(thread.id) / "comm").read_text() == "cleanup\n":
                    return float(thread.user_time + thread.system_time)
        raise RunError("the primary has no thread named cleanup")

    def bytes_read(self) -> int:
        """By the primary, from its files."""
        return int(self.primary.io_counters().read_bytes)

    def update_hot_row(self, times: int, wide: bool) -> None:
        """Each update is a transaction of its own, and so leaves a version."""
        noise = f", noise = {NOISE}" if wide else ""
        each = math.ceil(times / UPDATING_CLIENTS)
        run(["pgbench", "--no-vacuum", "--protocol=prepared", f"--client={UPDATING_CLIENTS}",
             "--jobs=4", f"--transactions={each}", "--file=-", self.cluster.primary.conninfo],
            input=f"UPDATE space_hot SET updates = updates + 1{noise} WHERE id = 1",
            env=self.cluster.environment)

    def read_after_updates(self, times: int, wide: bool = False) -> OldRead:
        """Read, on the primary, a row that was updated that often since the snapshot."""
        query = "SELECT updates FROM space_hot WHERE id = 1"
        with self.snapshot_on(self.cluster.primary) as old:
            value_of(old, query)
            self.update_hot_row(times, wide)

            def timed_read() -> tuple[int, float]:
                start = time.perf_counter()
                return value_of(old, query), (time.perf_counter() - start) * 1e3

            before = self.bytes_read()
            reads = [timed_read()]
            read_bytes = self.bytes_read() - before
            reads += [timed_read() for _ in range(1000)]
            return OldRead(max(seen for seen, _ in reads),
                           self.cluster.ask(self.cluster.primary, query),
                           max(node.retained for node in self.usage()), reads[0][1], read_bytes,
                           statistics.median(ms for _, ms in reads))
