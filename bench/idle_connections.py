#!/usr/bin/python3
"""Measures what idle connections cost a node, in memory, in CPU and in others' throughput.

It starts two equal standalone nodes, fills one with idle sessions that have each done some work,
and runs pgbench against the two in turn.
"""

import argparse
import contextlib
import os
import re
import resource
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from driver.baton import BatonUp
from driver.processes import ROOT, run
from psycopg import pq

IDLE_SECONDS = 5
REPORT = b"SELECT bid, sum(abalance) FROM pgbench_accounts WHERE aid < 500 GROUP BY 1 ORDER BY 1"


@contextlib.contextmanager
def start_node(options: argparse.Namespace) -> Iterator[BatonUp]:
    with tempfile.TemporaryDirectory() as folder:
        node = BatonUp(options.build / "baton", Path(folder), 0, ["--tls"] * options.tls)
        try:
            node.start()
            node.stop()
            settings = node.folder / "node0.toml"
            settings.write_text(re.sub(r"max_connections = \d+",
                                       f"max_connections = {options.idle + 100}",
                                       settings.read_text()))
            node.start()
            pgbench(node, "--initialize", "--quiet", "--scale=10")
            yield node
        finally:
            node.stop()


def pgbench(node: BatonUp, *arguments: str) -> str:
    return run(["pgbench", *arguments], env={**os.environ, **node.env()})


def throughput(node: BatonUp, script: str, seconds: int) -> float:
    printed = pgbench(node, "--no-vacuum", f"--builtin={script}", "--protocol=prepared",
                      "--client=32", "--jobs=4", f"--time={seconds}")
    return float(re.findall(r"tps = ([\d.]+)", printed)[0])


def used_session(_number: int) -> pq.abc.PGconn:
    session = pq.PGconn.connect(b"")
    assert session.exec_(REPORT).ntuples == 1, session.error_message
    session.prepare(b"get", b"SELECT * FROM pgbench_accounts WHERE aid = $1")
    assert session.exec_prepared(b"get", [b"7"]).ntuples == 1
    return session


def fill(node: BatonUp, count: int) -> list[pq.abc.PGconn]:
    os.environ.update(node.env())
    process = psutil.Process(node.status()[0]["pid"])
    before, started = process.memory_info().rss, time.monotonic()
    with ThreadPoolExecutor(4) as pool:
        sessions = list(pool.map(used_session, range(count)))
    print(f"{count} sessions opened in {time.monotonic() - started:.0f} s, and hold "
          f"{(process.memory_info().rss - before) / count / 1000:.1f} kB each")
    print(f"the idle node uses {process.cpu_percent(IDLE_SECONDS):.1f}% of a core")
    return sessions


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    parser.add_argument("--idle", type=int, default=10_000, help="how many sessions")
    parser.add_argument("--seconds", type=int, default=10, help="the length of each pgbench run")
    parser.add_argument("--tls", action="store_true")
    options = parser.parse_args()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with start_node(options) as empty, start_node(options) as full:
        sessions = fill(full, options.idle)
        for script in ("select-only", "simple-update"):
            for _ in range(3):
                without, beside = (throughput(node, script, options.seconds)
                                   for node in (empty, full))
                print(f"{script}: {without:.0f}/s alone, {beside:.0f}/s beside them", flush=True)
        assert all(session.exec_(b"SELECT 1").ntuples == 1 for session in sessions)


if __name__ == "__main__":
    main()
