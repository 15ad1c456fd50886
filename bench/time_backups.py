#!/usr/bin/python3
"""Time full backups and restores beside `cp`, then incremental backups, then the replay of archived
log beside the writers that made it.

    time_backups.py [options of run_night.py]
"""

import contextlib
import dataclasses
import resource
import shutil
import sys
import tempfile
import time
from pathlib import Path

import psutil
from driver import data
from driver.baton import BatonUp
from driver.options import Options, parse_options
from driver.pgbench import pgbench, writer_arguments
from driver.processes import Command, RunError, run

TOTALS = """SELECT concat_ws(' ', (SELECT sum(balance * (id % 1000)) FROM accounts),
                                  (SELECT count(*) FROM transfers))"""


def bytes_in(folder: Path) -> int:
    return sum(file.stat().st_blocks * 512 for file in folder.rglob("*") if file.is_file())


class Trial:
    def __init__(self, options: Options, folder: Path):
        self.options, self.folder, self.vault = options, folder, folder / "vault"
        self.up = self.node(folder / "live")
        self.up.start()
        self.cluster = self.up.cluster(options.pg_bin)

    def node(self, folder: Path) -> BatonUp:
        return BatonUp(self.options.build / "baton", folder, 0, [f"--memory={self.options.memory}"])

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

    def take(self, what: str, *arguments: str) -> None:
        self.backup(what, "take", "--dir", self.up.folder, *arguments)

    def restore(self, what: str) -> float:
        restored = self.node(self.folder / "restored")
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
            for file in pages.iterdir():  # The node reads past the kernel's cache.
                run(["dd", f"if={file}", "iflag=nocache", "count=0"])
            self.timed(f"cp and sync of {bytes_in(pages) / 1e6:.0f} MB",
                       ["sh", "-c", 'cp -r --reflink=never "$0" "$1" && sync "$1"/*', pages,
                        self.folder / "copy"])
            shutil.rmtree(self.folder / "copy")
            self.take("full backup")
            self.restore("its restore")

    def time_incremental(self) -> None:
        accounts = self.options.accounts
        for what, condition in [("no account", "false"),
                                ("a run of 1% of accounts", f"id <= {accounts // 100}"),
                                ("a run of 10%", f"id <= {accounts // 10}"),
                                ("every 5,000th", "id % 5000 = 0"),
                                ("every 500th", "id % 500 = 0"),
                                ("every 10th", "id % 10 = 0")]:
            self.execute(f"UPDATE accounts SET balance = balance + 1 WHERE {condition}")
            self.settle()
            self.take(f"incremental after {what}", "--incremental")
        self.restore("restore of that chain")

    def time_replay(self) -> None:
        self.up.stop()
        shutil.rmtree(self.vault)
        settings = self.up.folder / "node0.toml"
        settings.write_text(f"archive_dir = '{self.vault}'\n{settings.read_text()}")
        self.up.start()
        self.cluster = self.up.cluster(self.options.pg_bin)
        self.settle()
        self.take("full backup")
        without_log = self.restore("its restore")
        first = self.cluster.ask(self.cluster.primary, "SELECT txid_current()")
        writes = writer_arguments(dataclasses.replace(self.options, skew="uniform"), 0)
        with pgbench(self.cluster, self.cluster.primary, self.folder / "writers", writes) as load:
            load.process.wait()
        commits = self.cluster.ask(self.cluster.primary, "SELECT txid_current()") - first
        self.settle()
        seconds = self.restore("restore with the log") - without_log
        print(f"{commits:,} transactions were written at {commits / self.options.seconds:,.0f} a "
              f"second, and replayed at {commits / seconds:,.0f}")
        self.take("incremental after those", "--incremental")


def main() -> None:
    options = parse_options([*sys.argv[1:], "--only=writes"])
    with tempfile.TemporaryDirectory(prefix="backups-") as scratch:
        trial = Trial(options, Path(scratch))
        try:
            data.load(trial.cluster, options.accounts, most_streams=8)
            trial.settle()
            trial.time_full()
            trial.time_incremental()
            trial.time_replay()
        finally:
            trial.up.stop()


if __name__ == "__main__":
    main()
