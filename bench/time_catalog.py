#!/usr/bin/python3
"""Time schema changes among 10 tables and among 5,000, and the drop of a partition beside writers.

    bench/time_catalog.py --few 'port=5500' --few-pid 4711 --many 'port=5600' --many-pid 4712

Both nodes must be new, and on this machine. They take turns, and a figure is a median.
"""

import argparse
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from compare_plans import cpu_seconds
from driver.cluster import Session

RUNS = 15
CHANGES_IN_RUN = 10
COLUMNS = "(id bigserial PRIMARY KEY, amount numeric(18, 2) NOT NULL, ref text UNIQUE)"
CHANGES = [f"CREATE TABLE n{{0}} {COLUMNS}", "ALTER TABLE n{0} ADD note text",
           "CREATE INDEX ON n{0} (amount)", "ALTER TABLE n{0} RENAME TO m{0}", "DROP TABLE m{0}"]


def microseconds(session: Session, pid: int, change: str) -> float:
    start = cpu_seconds(pid)
    for number in range(CHANGES_IN_RUN):
        session.execute(change.format(number))
    return (cpu_seconds(pid) - start) * 1e6 / CHANGES_IN_RUN


def longest_insert(conninfo: str, began: threading.Event, stopping: threading.Event) -> float:
    longest = 0.0
    with psycopg.connect(conninfo, autocommit=True) as session:
        while not stopping.is_set():
            start = time.monotonic()
            session.execute("INSERT INTO entry (month) VALUES (0)")
            longest = max(longest, time.monotonic() - start)
            began.set()
    return longest


def time_drops(session: Session, conninfo: str, most_rows: int) -> None:
    session.execute("""
        CREATE TABLE entry (month int, id bigserial, PRIMARY KEY (month, id))
            PARTITION BY LIST (month);
        CREATE TABLE present PARTITION OF entry FOR VALUES IN (0)""")
    for rows in (most_rows // 1000, most_rows):
        session.execute("CREATE TABLE past PARTITION OF entry FOR VALUES IN (1); "
                        f"INSERT INTO past SELECT 1, generate_series(1, {rows})")
        began, stopping = threading.Event(), threading.Event()
        with ThreadPoolExecutor(1) as pool:
            writer = pool.submit(longest_insert, conninfo, began, stopping)
            began.wait(60)
            start = time.monotonic()
            try:
                session.execute("DROP TABLE past")
                took = time.monotonic() - start
                time.sleep(3)  # Cleanup frees its pages.
            finally:
                stopping.set()
        print(f"dropping {rows:,} rows: {took * 1e3:.1f} ms, "
              f"and the longest insert {writer.result() * 1e3:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for size in ("few", "many"):
        parser.add_argument(f"--{size}", required=True, help="a connection string")
        parser.add_argument(f"--{size}-pid", type=int, required=True)
    parser.add_argument("--rows", type=int, default=20_000_000, help="in the larger partition")
    options = parser.parse_args()
    few, many = (psycopg.connect(each, autocommit=True) for each in (options.few, options.many))
    for session, tables in ((few, 10), (many, 5000)):
        for first in range(0, tables, 10):
            session.execute("".join(f"CREATE TABLE t{first + n} {COLUMNS};" for n in range(10)))
    runs = [{change: (microseconds(few, options.few_pid, change),
                      microseconds(many, options.many_pid, change)) for change in CHANGES}
            for _ in range(RUNS)]
    for change in CHANGES:
        small, large = (statistics.median(run[change][node] for run in runs) for node in (0, 1))
        print(f"{change.format(''):32.32} CPU {small:5.0f} us among 10, {large:5.0f} among 5,000 "
              f"({large / small:.2f}x)")
    time_drops(few, options.few, options.rows)


if __name__ == "__main__":
    main()
