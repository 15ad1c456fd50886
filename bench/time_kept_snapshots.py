#!/usr/bin/python3
"""Time the night's writes beside eight kept snapshots, or the history, against a twin with neither.

Both clusters first take writes for --age seconds, while the snapshots are kept at even steps. Then
they take turns. Last, under writes, comes the CPU that a replica needs to read in each snapshot.
It takes the options of run_night.py, and --seconds is the length of a turn.
"""

import argparse
import contextlib
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from driver import answers, data
from driver.cluster import USE_NO_OTHER_NODE, Cluster
from driver.main import load_if_needed, servers
from driver.options import Options, parse_options
from driver.pgbench import writer_arguments
from driver.processes import NIGHT, RunError, on_cores, started
from driver.turns import Rival, time_in_turn

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
SUMS = "SELECT sum(balance), sum(balance * id) FROM accounts"
HOTTEST = """SELECT to_account FROM (SELECT * FROM transfers ORDER BY id DESC LIMIT 20000) newest
    GROUP BY 1 ORDER BY count(*) DESC LIMIT 9"""
COMMITS = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint"
SNAPSHOTS = 8
LOOKUPS = 2000


def workers_microseconds(pid: int | None) -> float:
    total = 0
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (task / "comm").read_text().startswith("worker"):
                total += int((task / "schedstat").read_text().split()[0])
    return total / 1e3


@contextlib.contextmanager
def loaded(options: Options, history: str | None) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="kept-") as folder:
        options = replace(options, folder=Path(folder))
        if history:
            with servers(options):
                pass
            for file in Path(folder).glob("node*.toml"):
                file.write_text(f'history = "{history}"\n{file.read_text()}')
        with servers(options) as cluster:
            load_if_needed(cluster, options)
            yield cluster


@contextlib.contextmanager
def writing(cluster: Cluster, options: Options, rate: int) -> Iterator[None]:
    command = [cluster.program("pgbench"), "-n", "-Mprepared",
               *writer_arguments(replace(options, seconds=86400), rate), cluster.primary.conninfo]
    with started(on_cores(options.writer_cores, command), env=cluster.environment, cwd=NIGHT,
                 stdout=subprocess.DEVNULL) as writers:
        yield
        if writers.poll() is not None:
            raise RunError("the writers failed")


def keep(cluster: Cluster, name: str) -> object:
    """Returns the snapshot's sums."""
    with cluster.connect(cluster.primary) as session:
        session.execute(f"{BEGIN}; SELECT baton_keep_snapshot('{name}', '1 day')")
        return session.execute(SUMS).fetchall()


def time_reads(cluster: Cluster, snapshot: str, right: object, hot: list[int]) -> list[float]:
    """In microseconds: a lookup, the first sum, a later one, and a COPY."""
    node = cluster.readers[-1]
    begin = BEGIN + (f"; SET TRANSACTION SNAPSHOT '{snapshot}'" if snapshot else "")
    marks: list[float] = []
    with cluster.connect(node) as session:
        def note() -> None:
            marks.append(workers_microseconds(node.pid))
        session.execute(USE_NO_OTHER_NODE)
        session.execute(begin)
        note()
        for turn in range(LOOKUPS):
            session.execute("SELECT balance FROM accounts WHERE id = %s", [hot[turn % len(hot)]],
                            prepare=True)
        for turn in range(5):
            note()
            if (found := session.execute(SUMS).fetchall()) != (right := right or found):
                raise RunError(f"WRONG: the sums of {snapshot} went from {right} to {found}")
        note()
    subprocess.run(cluster.psql(node, "-c", begin, "-c", "COPY accounts TO STDOUT"),
                   env=cluster.environment, stdout=subprocess.DEVNULL, check=True)
    note()
    used = [later - earlier for earlier, later in zip(marks, marks[1:])]
    return [used[0] / LOOKUPS, used[1], used[5], used[6]]


def show_reads(cluster: Cluster, sums: dict[str, object]) -> None:
    with cluster.connect(cluster.primary) as session:
        hot = [account for account, in session.execute(HOTTEST)]
    new = min((time_reads(cluster, "", None, hot) for _ in range(3)), key=sum)
    print("CPU of a hot row's lookup, a first sum, a later sum and a COPY:\nnew  ",
          *(f"{micros:.0f}" for micros in new), "µs")
    for name, right in sums.items():
        print(name, *(f"{old / base:5.2f}" for old, base
                      in zip(time_reads(cluster, name, right, hot), new)), flush=True)


def twins(options: Options) -> tuple[Options, Options]:
    """The second primary gets some of the replicas' cores, if there are enough."""
    count, cores = len(options.primary_cores), options.replica_cores
    if len(cores) <= count:
        return options, options
    first = replace(options, replica_cores=cores[count:])
    return first, replace(first, primary_cores=cores[:count])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--history", metavar="TIME", help="that setting, in place of the snapshots")
    parser.add_argument("--age", type=float, default=1800, metavar="SECONDS")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--rate-beside-reads", type=int, default=40_000, metavar="R")
    own, rest = parser.parse_known_args()
    options = parse_options(["--only=writes", "--replicas=2", "--rate=max", "--clients=256",
                             "--seconds=15", *rest])
    first, second = twins(options)
    with loaded(first, None) as plain, loaded(second, own.history) as cluster:
        def show_age() -> None:
            print(f"After {time.monotonic() - began:.0f} s and",
                  " and ".join(f"{(each.ask(each.primary, COMMITS)) / 1e6:.1f}"
                               for each in (plain, cluster)), "million commits, it retains "
                  f"{max(node['retained_bytes'] for node in cluster.status()) >> 20} MB")

        began, sums = time.monotonic(), {}
        with writing(plain, options, options.rates[0]), writing(cluster, options, options.rates[0]):
            for part in range(SNAPSHOTS):
                time.sleep(max(0, began + own.age * part / (SNAPSHOTS - 1) - time.monotonic()))
                if not own.history:
                    sums[f"part{part}"] = keep(cluster, f"part{part}")
        for each in (plain, cluster):
            data.wait_for_replicas(each)
        show_age()
        name = "history" if own.history else "kept"
        time_in_turn([Rival("neither", plain), Rival(name, cluster)], options, own.rounds)
        show_age()
        if sums:
            with writing(cluster, options, own.rate_beside_reads):
                show_reads(cluster, sums)
        if problems := answers.check_in_ranges(cluster, options.accounts).problems:
            raise RunError(f"WRONG: {problems}")


if __name__ == "__main__":
    main()
