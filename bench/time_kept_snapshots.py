#!/usr/bin/python3
"""Run the night's payments while snapshots are kept, or the history is on. Give the writers' rate,
and then, with them still running, the CPU that a replica needs to read in each snapshot.
"""

import argparse
import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from driver import data
from driver.baton import BatonUp
from driver.cluster import Cluster, Session, value_of
from driver.processes import ROOT, RunError, started

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
SUMS = "SELECT sum(balance), sum(balance * id) FROM accounts"
HOTTEST = "SELECT to_account FROM transfers WHERE id > {} GROUP BY 1 ORDER BY count(*) DESC LIMIT 9"
COMMITS = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint"
LOOKUPS = 2000


def cpu_seconds(pid: int, thread: str = "") -> float:
    total = 0
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (task / "comm").read_text().startswith(thread):
                total += int((task / "schedstat").read_text().split()[0])
    return total / 1e9


def pay(cluster: Cluster, options: argparse.Namespace) -> contextlib.AbstractContextManager[object]:
    return started([cluster.program("pgbench"), "-n", "-Mprepared", f"-c{options.writers}", "-j8",
                    "-T86400", f"-Daccounts={options.accounts}",
                    *([f"-R{options.rate}"] if options.rate else []),
                    f"-f{ROOT}/bench/night/pipelined/pay.sql", cluster.primary.conninfo],
                   env=cluster.environment, stdout=subprocess.DEVNULL)


def time_writers(up: BatonUp, session: Session, options: argparse.Namespace) -> dict[str, object]:
    """Returns each snapshot with its right sums. The figures are of the second half."""
    pid = up.cluster().primary.pid
    marks, sums = [], {}
    for part in range(8):
        if options.keep:
            session.execute(f"{BEGIN}; SELECT baton_keep_snapshot('part{part}', '1 day')")
            sums[f"part{part}"] = session.execute(SUMS).fetchall()
            session.execute("COMMIT")
        else:
            session.execute(SUMS)
        marks.append(mark(session, pid))
        time.sleep(options.seconds / 8)
    seconds, commits, cpu, own, log = (b - a for a, b in zip(marks[4], mark(session, pid)))
    print(f"{commits / seconds:.0f} commits/s. For each, the primary used "
          f"{cpu / commits * 1e6:.1f} us of CPU ({own / commits * 1e6:.2f} for the history) and "
          f"{log / commits:.1f} bytes of log. It retains "
          f"{max(node['retained_bytes'] for node in up.status()) >> 20} MB", flush=True)
    return dict(sums)


def mark(session: Session, pid: int) -> list[float]:
    return [time.monotonic(), value_of(session, COMMITS), cpu_seconds(pid),
            cpu_seconds(pid, "history"),
            float(value_of(session, "SELECT pg_current_wal_lsn() - '0/0'"))]


def time_reads(cluster: Cluster, snapshot: str, right: object, hot: list[int]) -> list[float]:
    """In microseconds: a lookup, the first sum, a later one, and a COPY."""
    node = (cluster.replicas or [cluster.primary])[-1]
    marks: list[float] = []
    with cluster.connect(node) as session:
        def note() -> None:
            marks.append(cpu_seconds(node.pid, "worker") * 1e6)
        session.execute("SET baton.max_replicas_per_query = 0")
        session.execute(BEGIN + (f"; SET TRANSACTION SNAPSHOT '{snapshot}'" if snapshot else ""))
        note()
        for turn in range(LOOKUPS):
            session.execute("SELECT balance FROM accounts WHERE id = %s", [hot[turn % len(hot)]],
                            prepare=True)
        for turn in range(5):
            note()
            if (found := session.execute(SUMS).fetchall()) != (right := right or found):
                raise RunError(f"the sums of {snapshot} have changed from {right} to {found}")
        note()
        with session.cursor().copy("COPY accounts TO STDOUT") as rows:
            for _ in rows:
                pass
        note()
    used = [later - earlier for earlier, later in zip(marks, marks[1:])]
    return [used[0] / LOOKUPS, used[1], used[5], used[6]]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--program", type=Path, default=ROOT / "build" / "baton")
    parser.add_argument("--keep", action="store_true", help="eight snapshots, evenly spaced")
    parser.add_argument("--history", default="off", help="the setting")
    parser.add_argument("--accounts", type=int, default=300_000)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--writers", type=int, default=256)
    parser.add_argument("--rate", type=int, help="by default, all that it can")
    parser.add_argument("--replicas", type=int, default=2)
    parser.add_argument("--memory", default="4GB")
    options = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        up = BatonUp(options.program, folder, options.replicas, [f"--memory={options.memory}"])
        up.start()
        cleanup.callback(up.stop)
        if options.history != "off":
            up.stop()
            for file in folder.glob("node*.toml"):
                file.write_text(f'history = "{options.history}"\n{file.read_text()}')
            up.start()
        cluster = up.cluster()
        data.load(cluster, options.accounts, most_streams=4)
        session = cleanup.enter_context(cluster.connect(cluster.primary))
        cleanup.enter_context(pay(cluster, options))
        if sums := time_writers(up, session, options):
            last = value_of(session, "SELECT max(id) FROM transfers")
            hot = [account for account, in session.execute(HOTTEST.format(last - 20_000))]
            new = min((time_reads(cluster, "", None, hot) for _ in range(3)), key=sum)
            print("CPU of a hot row's lookup, a first sum, a later sum and a COPY:\nnew  ",
                  *(f"{micros:8.0f}" for micros in new), "us")
            for name, right in sums.items():
                print(name, *(f"{old / base:8.2f}" for old, base
                              in zip(time_reads(cluster, name, right, hot), new)), "times that")
    return 0


if __name__ == "__main__":
    sys.exit(main())
