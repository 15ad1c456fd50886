#!/usr/bin/python3
"""Time temporary tables and refreshes on Baton and on PostgreSQL, in turn.

    bench/time_scratch.py --baton 'port=5500' --baton-pid 4711 --postgres 'port=5432'

Both servers must be on this machine. A figure is the median of a few runs with no parallel query,
as CPU time and as elapsed time. The first is that of each whole server while the statement runs.
"""

import argparse
import statistics
import time
from pathlib import Path

import psycopg
from compare_plans import cpu_seconds
from driver.cluster import Session
from driver.processes import run

RUNS = 5
SETUP = """
    DROP SCHEMA IF EXISTS scratch CASCADE; CREATE SCHEMA scratch; SET search_path = scratch;
    SET max_parallel_workers_per_gather = 0; SET work_mem = '64MB';
    CREATE TABLE source (id bigint PRIMARY KEY, account bigint, amount numeric(18, 2), at timestamp,
                         memo text);
    INSERT INTO source SELECT g, 100000 / (1 + g::bigint * 7919 % 100003), g % 50000 / 100.0,
        timestamp '2030-01-01' + g * interval '1 second', 'invoice ' || g::bigint * 104729 % 1e8
        FROM generate_series(1, {rows}) g;
    ANALYZE source;
    CREATE MATERIALIZED VIEW copied AS TABLE source;
    CREATE MATERIALIZED VIEW indexed AS TABLE source; CREATE UNIQUE INDEX ON indexed (account, id);
    CREATE MATERIALIZED VIEW summed AS
        SELECT account, at::date, sum(amount) AS amount FROM source GROUP BY 1, 2"""
EMPTY = "CREATE TEMP TABLE t (LIKE source)"
KEYED = "CREATE TEMP TABLE t (LIKE source INCLUDING INDEXES); CREATE INDEX ON t (account)"
FULL = "CREATE TEMP TABLE t AS TABLE source"
STEPS = {  # What comes first, what is timed, and the table whose rows must then agree.
    "create as": ("", FULL, "t"),
    "insert": (EMPTY, "INSERT INTO t TABLE source", "t"),
    "insert, two indexes": (KEYED, "INSERT INTO t TABLE source", "t"),
    "row by row": (EMPTY, "DO 'BEGIN FOR i IN 1..50000 LOOP INSERT INTO t VALUES (i, i, i); "
                          "END LOOP; END'", "t"),
    "update": (FULL, "UPDATE t SET amount = amount + 1", "t"),
    "scan": (FULL, "SELECT sum(amount) FROM t", "t"),
    "refresh a copy": ("", "REFRESH MATERIALIZED VIEW copied", "copied"),
    "refresh with an index": ("", "REFRESH MATERIALIZED VIEW indexed", "indexed"),
    "refresh a rollup": ("", "REFRESH MATERIALIZED VIEW summed", "summed"),
}


def processes_beside(backend: int) -> list[int]:
    """Those of its server that have a part in writing, and itself."""
    parent = Path(f"/proc/{backend}/stat").read_text().rpartition(")")[2].split()[1]
    writers = run(["pgrep", "-P", parent, "-f", "checkpointer|writer|io worker"])
    return [backend, *map(int, writers.split())]


def measure(session: Session, pids: list[int], step: str) -> tuple[float, float, object]:
    first, timed, table = STEPS[step]
    session.execute(f"DISCARD TEMP; {first}")
    cpu, start = sum(map(cpu_seconds, pids)), time.monotonic()
    session.execute(timed)
    elapsed = time.monotonic() - start
    return (sum(map(cpu_seconds, pids)) - cpu, elapsed,
            session.execute(f"SELECT count(*), sum(amount * account) FROM {table}").fetchall())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--baton", required=True, help="a connection string")
    parser.add_argument("--baton-pid", type=int, required=True)
    parser.add_argument("--postgres", required=True, help="a connection string")
    parser.add_argument("--rows", type=int, default=1_000_000)
    options = parser.parse_args()
    baton, postgres = (psycopg.connect(target, autocommit=True, prepare_threshold=None)
                       for target in (options.baton, options.postgres))
    postgres.execute("SET temp_buffers = '512MB'; SET max_parallel_maintenance_workers = 0")
    for session in (baton, postgres):
        session.execute(SETUP.format(rows=options.rows))
    postgres_pids = processes_beside(postgres.info.backend_pid)
    for step in STEPS:
        runs = [(measure(baton, [options.baton_pid], step),
                 measure(postgres, postgres_pids, step)) for _ in range(RUNS)]
        if any(ours[2] != theirs[2] for ours, theirs in runs):
            raise SystemExit(f"WRONG: {step}")
        print(f"{step:22}", end="")
        for kind, name in enumerate(("CPU", "elapsed")):
            ours, theirs = (statistics.median(run[server][:2][kind] for run in runs) * 1e3
                            for server in (0, 1))
            print(f"  {name} {ours:7.1f} ms against {theirs:7.1f} ({theirs / ours:4.1f}x)", end="")
        print()


if __name__ == "__main__":
    main()
