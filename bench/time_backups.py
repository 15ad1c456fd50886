#!/usr/bin/python3
"""Time full backups and restores beside `cp`, then incremental backups, then the replay of archived
log beside the writers that made it. Those write a day's worth, in runs of --seconds.

    time_backups.py [options of run_night.py]
"""

import contextlib
import dataclasses
import os
import resource
import shutil
import statistics
import sys
import tempfile
import time
from pathlib import Path

import psutil
from driver import data
from driver.baton import BatonUp
from driver.options import Options, parse_options
from driver.pgbench import pgbench, writer_arguments
from driver.processes import Command, RunError, format_cores, run

TOTALS = """SELECT concat_ws(' ', (SELECT sum(balance * (id % 1000)) FROM accounts),
                                  (SELECT count(*) FROM transfers))"""
ACCOUNTS_FOR_A_DAYS_PAYMENT = 4
PAGE_BYTES = 16 << 10


def bytes_in(folder: Path) -> int:
    return sum(file.stat().st_blocks * 512 for file in folder.rglob("*") if file.is_file())


def uncache(folder: Path) -> None:
    for file in filter(Path.is_file, folder.rglob("[0-9a-f]*[0-9a-f]")):
        with file.open("rb") as opened:
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Trial:
    def __init__(self, options: Options, folder: Path):
        self.options, self.folder, self.vault = options, folder, folder / "vault"
        self.up = self.node(folder / "live")
        self.up.start()
        self.cluster = self.up.cluster(options.pg_bin)
        self.full_seconds: list[float] = []
        self.full_bytes = self.account_bytes = self.account_pages = 0

    def node(self, folder: Path) -> BatonUp:
        return BatonUp(self.options.build / "baton", folder, 0, [
            f"--memory={self.options.memory}",
            f"--primary-cores={format_cores(self.options.primary_cores)}"])

    def execute(self, sql: str) -> None:
        with self.cluster.connect(self.cluster.primary) as session:
            session.execute(sql)

    def settle(self) -> None:
        time.sleep(2)  # Cleanup drops the old versions.
        self.execute("CHECKPOINT")

    def timed(self, what: str, command: Command) -> float:
        def cpu() -> tuple[float, float]:
            return (sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]),
                    sum(psutil.Process(self.cluster.primary.pid).cpu_times()[:2]))

        stored, before, began = bytes_in(self.vault), cpu(), time.monotonic()
        run(command)
        seconds, after = time.monotonic() - began, cpu()
        print(f"{what}: {seconds:.2f} s, {(bytes_in(self.vault) - stored) / 1e6:.1f} MB stored; "
              f"CPU {after[0] - before[0]:.2f} s, and the node's {after[1] - before[1]:.2f} s",
              flush=True)
        return seconds

    def backup(self, what: str, verb: str, *arguments: str | Path) -> float:
        return self.timed(what, [self.up.program, "backup", verb, "-f", self.vault, *arguments])

    def take_full(self) -> None:
        self.execute("SELECT txid_current()")  # At the same position, it would replace the last.
        before = bytes_in(self.vault / "parts")
        self.full_seconds.append(self.backup("full backup", "take", "--dir", self.up.folder))
        self.full_bytes = bytes_in(self.vault / "parts") - before

    def take_incremental(self, what: str, changed_bytes: float) -> None:
        before = bytes_in(self.vault / "parts")
        seconds = self.backup(f"incremental after {what}", "take", "--dir", self.up.folder,
                              "--incremental")
        print(f"    the changed pages were {changed_bytes / self.full_bytes:.1%}; it took "
              f"{(bytes_in(self.vault / 'parts') - before) / self.full_bytes:.1%} of a full one's "
              f"bytes and {seconds / statistics.median(self.full_seconds):.1%} of its time")

    def ask(self, sql: str) -> int:
        return int(self.cluster.ask(self.cluster.primary, sql))

    def load(self) -> None:
        """The accounts come last, so a backup on either side of them gives their share."""
        def measure(step: str) -> None:
            if "index done" in step or "accounts done" in step:
                self.settle()
                self.take_full()
                self.account_bytes = self.full_bytes - self.account_bytes
                self.account_pages = (data.stored_bytes(self.cluster) // PAGE_BYTES
                                      - self.account_pages)

        data.load(self.cluster, self.options.accounts, most_streams=8, progress=measure)
        self.full_seconds.clear()

    def restore(self, what: str) -> float:
        restored = self.node(self.folder / "restored")
        uncache(self.vault)
        seconds = self.backup(what, "restore", "--data-dir", restored.folder / "node0",
                              f"--memory={self.options.memory}")
        with contextlib.ExitStack() as stack:
            stack.callback(shutil.rmtree, restored.folder)
            stack.callback(restored.stop)
            restored.start()
            copy = restored.cluster(self.options.pg_bin)
            if copy.ask(copy.primary, TOTALS) != self.cluster.ask(self.cluster.primary, TOTALS):
                raise RunError("WRONG: the restored node differs")
        return seconds

    def time_full(self) -> None:
        pages = self.up.folder / "node0/pages"
        for _ in range(3):
            shutil.rmtree(self.vault, ignore_errors=True)
            uncache(pages)  # The node reads past the kernel's cache.
            self.timed(f"cp and sync of {bytes_in(pages) / 1e6:.0f} MB",
                       ["sh", "-c", 'cp -r --reflink=never "$0" "$1" && sync "$1"/*', pages,
                        self.folder / "copy"])
            shutil.rmtree(self.folder / "copy")
            self.take_full()
            self.restore("its restore")

    def time_incremental(self) -> None:
        accounts = self.options.accounts
        for what, condition, share in [
                ("no change", "false", 0),
                *((f"a run of {percent}% of the accounts", f"id <= {accounts * percent // 100}",
                   percent / 100) for percent in (1, 10)),
                *((f"every {step:,}th", f"id % {step} = 0",
                   min(1, accounts / step / self.account_pages)) for step in (5000, 500, 10))]:
            self.execute(f"UPDATE accounts SET balance = balance + 1 WHERE {condition}")
            self.settle()
            self.take_incremental(what, share * self.account_bytes)
        self.restore("restore of that chain")

    def time_replay(self) -> None:
        self.up.stop()
        shutil.rmtree(self.vault)
        settings = self.up.folder / "node0.toml"
        settings.write_text(f"archive_dir = '{self.vault}'\n{settings.read_text()}")
        self.up.start()
        self.cluster = self.up.cluster(self.options.pg_bin)
        self.settle()
        self.take_full()
        without_log = self.restore("its restore")
        first = self.ask("SELECT txid_current()")
        payments, accounts = "SELECT max(id) FROM transfers", self.options.accounts
        last_payment, writing = self.ask(payments) + accounts // ACCOUNTS_FOR_A_DAYS_PAYMENT, 0
        writes = writer_arguments(dataclasses.replace(self.options, skew="uniform"), 0)
        while self.ask(payments) < last_payment:
            with pgbench(self.cluster, self.cluster.primary, self.folder / "load", writes,
                         self.options.writer_cores) as load:
                load.process.wait()
            writing += self.options.seconds
        commits = self.ask("SELECT txid_current()") - first
        self.settle()
        seconds = self.restore("restore with the log") - without_log
        print(f"{commits:,} transactions were written at {commits / writing:,.0f} a second, and "
              f"replayed at {commits / seconds:,.0f}")
        self.backup("incremental after that day", "take", "--dir", self.up.folder, "--incremental")
        self.take_full()


def main() -> None:
    options = parse_options([*sys.argv[1:], "--only=writes"])
    with tempfile.TemporaryDirectory(prefix="backups-") as scratch:
        trial = Trial(options, Path(scratch))
        try:
            trial.load()
            trial.time_full()
            trial.time_incremental()
            trial.time_replay()
        finally:
            trial.up.stop()


if __name__ == "__main__":
    main()
