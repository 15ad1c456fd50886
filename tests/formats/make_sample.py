#!/usr/bin/python3
"""Writes a sample of this build's formats, which every later build must open.

A sample has the same rows in each form: a standalone node's folder and a cluster with page servers
as a crash left them, a dump, a backup with archived log, and an encrypted incremental backup.
A second folder and dump have the layouts of cluster version 6, stored queues and a kept snapshot.
Beside those are queries, with this build's answers. Its passwords and keys are no secret.
"""

import argparse
import contextlib
import os
import secrets
import shutil
import sys
import tarfile
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

HERE = Path(__file__).absolute().parent
sys.path[:0] = [str(HERE.parents[1] / "bench"), str(HERE.parent / "e2e")]

from harness import LocalCluster, wait_until  # noqa: E402

LOG_ALONE = "-- What follows is in the log alone."
TURN_SECONDS = 150  # Of the checkpointer, with a margin.


def answer(node: LocalCluster, name: str) -> str:
    return node.psql(f"BEGIN;\n{(HERE / f'{name}.sql').read_text()}\nROLLBACK")


def pack(folder: Path, target: Path) -> None:
    """Without the logs, and the keys for etcd, which `baton up` makes afresh."""
    with tarfile.open(target, "w:xz") as archive:
        for path in sorted(folder.iterdir()):
            if path.suffix != ".log" and path.name != "etcd-keys":
                archive.add(path, path.name)


@contextlib.contextmanager
def running(cluster: LocalCluster) -> Iterator[LocalCluster]:
    cluster.start()
    try:
        yield cluster
    finally:
        cluster.stop()


def crash(cluster: LocalCluster,
          during: str = "UPDATE books.accounts SET balance = 0; DELETE FROM kinds") -> None:
    unfinished = cluster.connect()
    unfinished.execute(f"BEGIN; {during}")
    cluster.psql("CREATE TABLE last (n int)")  # Its commit takes those changes to disk.
    cluster.kill(*range(len(cluster.status())))


def make_folder_and_dump(program: Path, scratch: Path, sample: Path) -> None:
    with running(LocalCluster(program, scratch / "alone", 0, ["--memory=64MB"])) as node:
        node.psql((HERE / "sample.sql").read_text())
        node.run(program, "dump", "--part-rows=400", "-f", scratch / "dump")
        for name in ("read_folder", "read_data"):
            shutil.copy(HERE / f"{name}.sql", sample)
            (sample / f"{name}.out").write_text(answer(node, name))
        crash(node)
    shutil.copytree(scratch / "dump", sample / "dump")
    pack(node.folder, sample / "folder.tar.xz")


@mock.patch.dict(os.environ, BATON_DEBUG_EVICTION="1", BATON_DEBUG_SPILLING="1")
def make_layouts(program: Path, scratch: Path, sample: Path) -> None:
    with running(LocalCluster(program, scratch / "layouts", 0, ["--memory=64MB"])) as node:
        node.psql((HERE / "layouts.sql").read_text())
        assert node.rows("SELECT FROM baton_counters"
                         " WHERE name = 'stored_queue_bytes_written' AND value > 0")
        node.psql("CHECKPOINT")
        shutil.copy(HERE / "read_layouts.sql", sample)
        (sample / "read_layouts.out").write_text(answer(node, "read_layouts"))
        node.run(program, "dump", "-f", scratch / "layouts_dump")
        crash(node, during="UPDATE apart SET note = note || '!'; DELETE FROM as_they_came")
    pack(node.folder, sample / "layouts.tar.xz")
    pack(scratch / "layouts_dump", sample / "layouts_dump.tar.xz")


def make_page_servers(program: Path, scratch: Path, sample: Path) -> None:
    options = ["--memory=64MB", "--page-servers=3", "--page-copies=2"]
    with running(LocalCluster(program, scratch / "paged", 2, options)) as cluster:
        stored, logged = (HERE / "sample.sql").read_text().split(LOG_ALONE)
        cluster.psql(stored)
        time.sleep(TURN_SECONDS)  # A page server takes no CHECKPOINT.
        assert all(any(cluster.folder.glob(f"node{server}/pages/0*"))
                   for server in cluster.with_role("pages"))
        cluster.psql(logged)
        crash(cluster)
    pack(cluster.folder, sample / "page_servers.tar.xz")


def make_backups(program: Path, scratch: Path, sample: Path) -> None:
    vault = scratch / "vault"
    with running(LocalCluster(program, scratch / "archived", 0, ["--memory=64MB"])) as node:
        node.stop()
        settings = node.folder / "node0.toml"
        settings.write_text(f"archive_dir = '{vault}'\n{settings.read_text()}")
        node.start()
        wait_until((vault / "log" / "head").exists, "archiving has begun")
        backed_up, archived = (HERE / "sample.sql").read_text().split(LOG_ALONE)
        node.psql(backed_up)
        (sample / "read_backup.out").write_text(answer(node, "read_data"))
        node.run(program, "backup", "take", "--dir", node.folder, "-f", vault)
        node.psql(archived)
        (end,), = node.rows("SELECT pg_current_wal_lsn() - '0/0'")
        wait_until(lambda: any(int(piece.name[17:], 16) >= end
                               for piece in vault.glob("log/*-" + "?" * 16)), "it is archived")
    node.run(program, "backup", "restore", "-f", vault, "--data-dir", scratch / "leaves_a_note")
    pack(vault, sample / "backups.tar.xz")


def make_incremental_backup(program: Path, scratch: Path, sample: Path) -> None:
    sealed = scratch / "sealed"
    sealed.mkdir()
    (sealed / "key").touch(0o600)
    (sealed / "key").write_text(secrets.token_hex(32))
    with running(LocalCluster(program, scratch / "layered", 0, ["--memory=64MB"])) as node:
        take = [program, "backup", "take", "--dir", node.folder, "-f", sealed / "vault",
                "--key-file", sealed / "key"]
        first, second = (HERE / "sample.sql").read_text().split(LOG_ALONE)
        node.psql(first)
        node.run(*take)
        node.psql(f"{second}\nCHECKPOINT")
        node.run(*take, "--incremental")
    pack(sealed, sample / "incremental.tar.xz")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("version", help="the release, which names the sample's folder")
    parser.add_argument("--build", type=Path, default=HERE.parents[1] / "build")
    options = parser.parse_args()
    sample = HERE / "samples" / options.version
    sample.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as scratch:
        for make in (make_folder_and_dump, make_layouts, make_page_servers, make_backups,
                     make_incremental_backup):
            make(options.build / "baton", Path(scratch), sample)


if __name__ == "__main__":
    main()
