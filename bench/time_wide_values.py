#!/usr/bin/python3
"""Count one node's CPU for the work that pays when the night's `profile` is kept apart.

It takes the options of run_night.py. Loads and updates count up to the end of a CHECKPOINT.
"""

import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from driver.cluster import Cluster
from driver.main import servers
from driver.options import parse_options
from driver.pgbench import pgbench
from driver.processes import NIGHT, run
from driver.usage import cpu_seconds

SESSIONS, STATEMENTS_EACH, DUMPS = 20, 2500, 4
BY_KEY = {
    "SELECT * by key": "SELECT * FROM accounts WHERE id = :id",
    "SELECT owner by key": "SELECT owner FROM accounts WHERE id = :id",
    "UPDATE of profile": "UPDATE accounts SET profile = substr(profile, 2) || 'x' WHERE id = :id",
}


def psql(cluster: Cluster, *commands: str) -> None:
    run(cluster.psql(cluster.primary, *(f"--command={command}" for command in commands)),
        env=cluster.environment)


def measure(cluster: Cluster, name: str, rows: int, work: Callable[[], None]) -> None:
    assert cluster.primary.pid
    time.sleep(1)  # For freeing what was dropped.
    before = cpu_seconds(cluster.primary.pid)
    work()
    psql(cluster, "CHECKPOINT")
    spent = cpu_seconds(cluster.primary.pid) - before
    print(f"{name:<32} {spent / rows * 1e9:8.0f} ns of CPU a row", flush=True)


def ask_by_key(cluster: Cluster, scratch: Path, rows: int, sql: str) -> None:
    (scratch / "script").write_text(f"\\set id random(1, {rows})\n{sql};\n")
    with pgbench(cluster, cluster.primary, scratch / "log",
                 [f"--client={SESSIONS}", f"--transactions={STATEMENTS_EACH}",
                  f"--file={scratch}/script"]) as clients:
        complaint = clients.finish()
        assert not complaint, complaint


def main() -> None:
    options = parse_options()
    rows = options.accounts
    with servers(options) as cluster, tempfile.TemporaryDirectory(prefix="wide-") as folder:
        scratch = Path(folder)
        with (scratch / "rows").open("wb") as output:
            subprocess.run([sys.executable, NIGHT / "generate.py", "accounts", f"--accounts={rows}",
                            "--part=1/1"], stdout=output, check=True)
        run(cluster.psql(cluster.primary, "-f", NIGHT / "schema.sql"), env=cluster.environment)
        # A table's first rows keep their values, unless it is told to move them.
        if cluster.ask(cluster.primary, "SELECT count(*) FROM baton_counters "
                                        "WHERE name = 'rows_moved_apart'"):
            psql(cluster, "ALTER TABLE accounts ALTER profile SET STORAGE EXTERNAL")
        measure(cluster, "COPY FROM", rows,
                partial(psql, cluster, f"\\copy accounts FROM '{scratch}/rows' (FORMAT csv)"))
        dump = "\\copy accounts TO '/dev/null'"
        psql(cluster, dump)
        measure(cluster, "COPY TO", DUMPS * rows, partial(psql, cluster, *[dump] * DUMPS))
        for name, key in (("with a key", ", PRIMARY KEY (id)"), ("with none", "")):
            psql(cluster, f"CREATE TABLE copied (LIKE accounts INCLUDING STORAGE{key})")
            measure(cluster, f"INSERT ... SELECT, {name}", rows,
                    partial(psql, cluster, "INSERT INTO copied SELECT * FROM accounts"))
            assert cluster.ask(cluster.primary, "SELECT count(*) FROM copied") == rows
            psql(cluster, "DROP TABLE copied")
        for name, sql in BY_KEY.items():
            measure(cluster, name, SESSIONS * STATEMENTS_EACH,
                    partial(ask_by_key, cluster, scratch, rows, sql))


if __name__ == "__main__":
    main()
