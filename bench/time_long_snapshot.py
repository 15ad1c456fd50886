#!/usr/bin/python3
"""Hold two snapshots while a standalone node keeps more old versions than a base can span, as a
dump of terabytes does. Time their reads of hot rows, check each answer, and see the disk come back.

The versions compress well, so this needs little disk. It writes twice --gigabytes of log.
"""

import argparse
import contextlib
import sys
import tempfile
import time
from pathlib import Path

from driver.baton import BatonUp
from driver.cluster import Cluster, Session, value_of
from driver.options import parse_options
from driver.processes import RunError, run

GIB = 1 << 30
HOT_ROWS = 200
SUMMARY = "SELECT sum(balance * id) FROM hot"


def folder_megabytes(folder: Path) -> int:
    sizes = []
    for file in folder.iterdir():
        with contextlib.suppress(FileNotFoundError):
            sizes.append(file.stat().st_size)
    return sum(sizes) >> 20


def age_snapshot(cluster: Cluster) -> None:
    """Rows get bases only once 131,072 transactions have followed the oldest snapshot."""
    run([cluster.program("pgbench"), "-n", "-f-", "-c64", "-t2100", cluster.primary.conninfo],
        env=cluster.environment, input="INSERT INTO ticks VALUES (1)")


def churn(writer: Session, until_bytes: int, pause: float) -> None:
    while value_of(writer, "SELECT max(retained_bytes) FROM baton_horizon") < until_bytes:
        for letter in "ab":
            writer.execute(f"UPDATE filler SET words = repeat('{letter}', 1900)")
            for _ in range(20):
                writer.execute("UPDATE hot SET balance = balance + id")
        time.sleep(pause)


def time_read(reader: Session, right: int) -> str:
    began = time.monotonic()
    if (found := value_of(reader, SUMMARY)) != right:
        raise RunError(f"a snapshot's sum has changed from {right} to {found}")
    return f"{(time.monotonic() - began) * 1000:.0f} ms"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--gigabytes", type=int, default=20, help="of old versions")
    parser.add_argument("--pause", type=float, default=0, help="seconds after each 20 MB")
    own, others = parser.parse_known_args()
    with contextlib.ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        up = BatonUp(parse_options(others).build / "baton", folder, 0, ["--memory=256MB"])
        up.start()
        cleanup.callback(up.stop)
        cluster = up.cluster()
        writer, *readers = [cleanup.enter_context(cluster.connect(cluster.primary))
                            for _ in range(3)]
        writer.execute(f"""
            CREATE TABLE hot (id int PRIMARY KEY, balance bigint, owner text);
            CREATE TABLE filler (id int PRIMARY KEY, words text);
            CREATE TABLE ticks (n int);
            INSERT INTO hot SELECT n, 0, md5(n::text) FROM generate_series(1, {HOT_ROWS}) n;
            INSERT INTO filler SELECT n, repeat('b', 1900) FROM generate_series(1, 5000) n""")
        answers: list[int] = []
        for gigabytes in range(1, own.gigabytes + 1):
            for reader in readers[len(answers):gigabytes]:
                reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                answers.append(value_of(reader, SUMMARY))
                age_snapshot(cluster)
            churn(writer, gigabytes * GIB, own.pause)
            print(f"{gigabytes} GiB of versions: the older and the younger snapshot read in",
                  " and ".join(map(time_read, readers, answers)), flush=True)
        pages = folder / "node0" / "pages"
        most, began = folder_megabytes(pages), time.monotonic()
        for reader in readers:
            reader.execute("COMMIT")
        while folder_megabytes(pages) > most // 4 and time.monotonic() < began + 300:
            time.sleep(1)
        print(f"the pages went from {most} MB to {folder_megabytes(pages)} MB in "
              f"{time.monotonic() - began:.0f} s")
    return 0


if __name__ == "__main__":
    sys.exit(main())
