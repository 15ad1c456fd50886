#!/usr/bin/python3
"""Writes a sample of this build's formats, which every later build must open.

A sample is a standalone node's folder as a crash left it, a dump of it, and queries with the
answers that this build gave before the crash. Its password is no secret.
"""

import argparse
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

HERE = Path(__file__).absolute().parent
sys.path[:0] = [str(HERE.parents[1] / "bench"), str(HERE.parent / "e2e")]

from harness import LocalCluster  # noqa: E402


def record(node: LocalCluster, name: str, sample: Path) -> None:
    sql = (HERE / f"{name}.sql").read_text()
    (sample / f"{name}.sql").write_text(sql)
    (sample / f"{name}.out").write_text(node.psql(f"BEGIN;\n{sql}\nROLLBACK"))


def pack_folder(folder: Path, target: Path) -> None:
    with tarfile.open(target, "w:xz") as archive:
        for name in ("node0", "node0.toml", "env"):
            archive.add(folder / name, name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version", help="the release, which names the sample's folder")
    parser.add_argument("--build", type=Path, default=HERE.parents[1] / "build")
    options = parser.parse_args()
    sample = HERE / "samples" / options.version
    sample.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        node = LocalCluster(options.build / "baton", folder, 0, ["--memory=64MB"])
        node.start()
        try:
            node.psql((HERE / "sample.sql").read_text())
            node.run(node.program, "dump", "--part-rows=400", "-f", folder / "dump")
            for name in ("read_folder", "read_data"):
                record(node, name, sample)
            unfinished = node.connect()
            unfinished.execute("BEGIN; UPDATE books.accounts SET balance = 0; DELETE FROM kinds")
            node.psql("CREATE TABLE last (n int)")  # Its commit takes those changes to disk.
            node.kill(0)
        finally:
            node.stop()
        shutil.copytree(folder / "dump", sample / "dump")
        pack_folder(folder, sample / "folder.tar.xz")


if __name__ == "__main__":
    main()
