#!/usr/bin/python3
"""Time COPY FROM and CREATE INDEX on the night's tables, one session at a time.

It takes the options of run_night.py, and --accounts is the number of rows. CPU time is that of all
the primary's processes and threads, up to the end of a CHECKPOINT, so writing the pages counts.
"""

import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from driver.cluster import Cluster
from driver.main import servers
from driver.options import parse_options
from driver.processes import NIGHT, run
from driver.usage import cpu_seconds

LEAST_ROWS = 200_000  # A smaller input is loaded several times over.
INDEXES = {"transfers": "to_account, id", "accounts": "owner"}


def write_inputs(folder: Path, table: str, rows: int) -> None:
    generate = [sys.executable, str(NIGHT / "generate.py"), table, f"--accounts={rows}"]
    lines = subprocess.check_output([*generate, "--part=1/1"]).splitlines(keepends=True)
    (folder / "sorted").write_bytes(b"".join(lines))
    random.Random(1).shuffle(lines)
    (folder / "shuffled").write_bytes(b"".join(lines))


def measure(cluster: Cluster, name: str, rows: int, prepare: str, timed: str) -> None:
    def psql(*commands: str) -> None:
        run(cluster.psql(cluster.primary, *(f"--command={command}" for command in commands)),
            env=cluster.environment)

    assert cluster.primary.pid
    times = max(1, LEAST_ROWS // rows)
    cpu = wall = 0.0
    for _ in range(times):
        psql(prepare, "CHECKPOINT")
        time.sleep(0.3)  # For freeing what was dropped, and for the session's end to be counted.
        cpu -= cpu_seconds(cluster.primary.pid)
        wall -= time.monotonic()
        psql(timed)
        wall += time.monotonic()
        psql("CHECKPOINT")
        time.sleep(0.1)
        cpu += cpu_seconds(cluster.primary.pid)
    print(f"{name:<40} {wall / times:8.3f} s {cpu / times / rows * 1e9:8.0f} ns of CPU a row",
          flush=True)


def main() -> None:
    options = parse_options()
    rows = options.accounts
    with servers(options) as cluster, tempfile.TemporaryDirectory(prefix="loads-") as scratch:
        run(cluster.psql(cluster.primary, "-f", NIGHT / "schema.sql"), env=cluster.environment)
        for table, columns in INDEXES.items():
            write_inputs(Path(scratch), table, rows)
            drop, index = "DROP INDEX IF EXISTS extra", f"CREATE INDEX extra ON {table} ({columns})"
            for order, indexed in (("shuffled", True), ("shuffled", False), ("sorted", True),
                                   ("sorted", False)):
                measure(cluster, f"COPY {table}, {order}{', indexed' if indexed else ''}", rows,
                        f"{drop}; TRUNCATE {table}; {index if indexed else ''}",
                        f"\\copy {table} FROM '{scratch}/{order}' (FORMAT csv)")
            measure(cluster, f"index on {table} ({columns})", rows, drop, index)
            assert cluster.ask(cluster.primary, f"SELECT count(*) FROM {table}") == rows


if __name__ == "__main__":
    main()
