"""Each step returns what it found, and raises WrongAnswer for that."""

import argparse
import contextlib
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from driver import data, summary
from driver.cluster import value_of
from driver.processes import NIGHT, RunError, run, started
from peak.record import REQUEST, Record

from .site import Site, wait_until

FILLER_BYTES = 1250  # Twelve rows fill a page, and a writer still borrows one row alone.
ROW_BYTES = 1300
OPENING_BALANCE = 1000
ROWS_IN_PART = 1_000_000
ONE_ROW_IN = 64  # Is in the index, whose sort must fit the primary's disk.
SESSIONS = 256
SECONDS_AROUND_FAULT = 10

ACCOUNTS = """CREATE TABLE accounts (id bigint PRIMARY KEY, balance numeric(18,2) NOT NULL,
                                     updated_at timestamptz NOT NULL, profile text NOT NULL);
              ALTER TABLE accounts ALTER profile SET STORAGE MAIN"""
WRONG_BALANCES = f"""
    SELECT count(*) FROM (
      SELECT id, sum(amount) AS change FROM (
        SELECT to_account AS id, amount FROM transfers
        UNION ALL SELECT from_account, -amount FROM transfers) moves
      WHERE id % 16 = 0 GROUP BY id) changes
    WHERE {OPENING_BALANCE} + change
          IS DISTINCT FROM (SELECT balance FROM accounts WHERE accounts.id = changes.id)"""


class WrongAnswer(Exception):
    pass


def require(found: object, wanted: object, what: str) -> None:
    if found != wanted:
        raise WrongAnswer(f"{what}: {found}, and not {wanted}")


class Steps:
    ALL = "load", "index", "pay", "hold", "restart", "failover", "lose", "check", "backup", "drop"

    def __init__(self, site: Site, options: argparse.Namespace):
        self.site, self.options = site, options
        self.accounts = int(options.gigabytes * 1e9 / ROW_BYTES)

    def psql(self, *arguments: str) -> str:
        cluster = self.site.cluster()
        return run(cluster.psql(cluster.primary, *arguments), env=cluster.environment, cwd=NIGHT)

    def stored_bytes(self) -> int:
        return sum(node["counters"].get("page_file_bytes", 0) for node in self.site.status()
                   if node["role"] == "pages")

    def load(self) -> str:
        """Goes on from where an earlier one stopped."""
        cluster = self.site.cluster()
        if not data.has_table(cluster, "accounts"):
            self.psql("-f", "schema.sql", "-c", "DROP TABLE accounts", "-c", ACCOUNTS)

        def load_part(first: int) -> None:
            with cluster.connect(cluster.primary) as session:
                if not value_of(session, f"SELECT count(*) FROM accounts WHERE id = {first}"):
                    session.execute(f"""
                        INSERT INTO accounts SELECT n, {OPENING_BALANCE}, '2025-01-01',
                          repeat('x', {FILLER_BYTES}) FROM generate_series({first}::bigint,
                          {min(first + ROWS_IN_PART - 1, self.accounts)}) n""")

        firsts = range(1, self.accounts + 1, ROWS_IN_PART)
        began, logged = time.monotonic(), data.log_position(cluster, cluster.primary)
        with ThreadPoolExecutor(self.options.streams) as pool:
            for done, _ in enumerate(pool.map(load_part, firsts), 1):
                if done * 20 // len(firsts) > (done - 1) * 20 // len(firsts):
                    summary.show("", f"{done / len(firsts):.0%}, {time.monotonic() - began:.0f} s")
        logged = data.log_position(cluster, cluster.primary) - logged
        pages = cluster.ask(cluster.primary, "SELECT pg_relation_size('accounts') / 16384")
        return (f"{self.accounts:,} rows in about {pages:,} pages; {logged / 1e9:,.1f} GB of log "
                f"and {self.stored_bytes() / 1e9:,.1f} of page files")

    def index(self) -> str:
        chosen = f"id % {ONE_ROW_IN} = 0"
        self.psql("-c", f"CREATE INDEX by_branch ON accounts ((id % 1000003)) WHERE {chosen}")
        found = self.psql("-c", f"SELECT id FROM accounts WHERE id % 1000003 = 7 AND {chosen}")
        require(sorted(map(int, found.split())),
                [id for id in range(7, self.accounts + 1, 1000003) if id % ONE_ROW_IN == 0],
                "a branch's accounts")
        return f"every row was read, and {self.accounts // ONE_ROW_IN:,} have entries"

    @contextlib.contextmanager
    def paying(self, findings: list[str]) -> Iterator[None]:
        """Afterwards checks what the payers were told, and adds their figures to `findings`."""
        cluster = self.site.cluster()
        last_id = cluster.ask(cluster.primary, "SELECT coalesce(max(id), 0) FROM transfers")
        with tempfile.NamedTemporaryFile() as file, started(
                [self.options.build / "night_payers", file.name, str(self.accounts), "0",
                 str(SESSIONS), "2", *(node.conninfo for node in cluster.nodes)],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                env={**cluster.environment, "PGGSSENCMODE": "disable"}) as payers:
            assert payers.stdout is not None
            if payers.stdout.readline() != "ready\n":
                raise RunError("the payers did not log in")
            print(self.options.rate, file=payers.stdin, flush=True)
            time.sleep(SECONDS_AROUND_FAULT)
            start = time.monotonic()
            yield
            time.sleep(SECONDS_AROUND_FAULT)
            end = time.monotonic()
            payers.communicate()
            record = Record(np.fromfile(file.name, REQUEST))
        stored = self.psql("-c", f"COPY (SELECT substr(memo, 9) FROM transfers "
                                 f"WHERE id > {last_id}) TO STDOUT")
        require(record.problems(np.array(stored.split(), dtype=np.int64)), [], "payments")
        findings.append(f"{record.rate(start, end):,.0f} commits a second, p99 "
                        f"{record.p99(start, end) * 1000:,.1f} ms, longest stall "
                        f"{record.longest_gap(start, end):.2f} s")

    def pay(self) -> str:
        with self.paying(findings := []):
            time.sleep(self.options.seconds)
        require(int(self.psql("-c", WRONG_BALANCES)), 0, "balances that differ from the transfers")
        return "; ".join(findings)

    def hold(self) -> str:
        """The sums are those of the snapshot only if no payment since then shows in part."""
        cluster = self.site.cluster()
        with self.paying(findings := []), cluster.connect(cluster.replicas[-1]) as held:
            held.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            transfers = value_of(held, "SELECT max(id) FROM transfers")
            time.sleep(self.options.seconds)
            began = time.monotonic()
            require(held.execute("SELECT count(*), sum(balance) FROM accounts").fetchall(),
                    [(self.accounts, self.accounts * OPENING_BALANCE)], "the accounts' sums")
            findings.append(f"a replica summed all rows in {time.monotonic() - began:,.0f} s")
            require(value_of(held, "SELECT max(id) FROM transfers"), transfers, "the last transfer")
        return "; ".join(findings)

    def wait_until_serving(self, count: int) -> None:
        wait_until(lambda: sum(bool(node.get("serving")) for node in self.site.status()) >= count,
                   "the nodes serve")

    def restart(self) -> str:
        nodes = self.site.with_role("primary", "sync", "replica", "pages")
        with self.paying(findings := []):
            self.site.crash(nodes, returns=True)
            self.wait_until_serving(len(nodes))
        return "; ".join(findings)

    def failover(self) -> str:
        nodes, [primary] = self.site.status(), self.site.with_role("primary")
        with self.paying(findings := []):
            self.site.crash([primary], returns=False)
            self.site.cluster()
        self.site.start(primary)
        self.wait_until_serving(sum(node["role"] != "down" for node in nodes))
        return "; ".join(findings)

    def lose(self) -> str:
        def count_copies() -> int:
            return sum(len(node["shards"]) for node in self.site.with_role("pages"))

        copies, lost = count_copies(), self.site.with_role("pages")[-1]
        with self.paying(findings := []):
            self.site.crash([lost], returns=False)
            began = time.monotonic()
            wait_until(lambda: count_copies() >= copies, "its shards have been rebuilt")
            findings.append(f"{len(lost['shards'])} shards were rebuilt in "
                            f"{time.monotonic() - began:,.0f} s")
        return "; ".join(findings)

    def check(self) -> str:
        cluster = self.site.cluster()
        checked = subprocess.run([self.site.program, "check", "-d", cluster.primary.conninfo,
                                  "-j", str(self.options.streams)], env=cluster.environment)
        require(checked.returncode, 0, "the exit status of baton check")
        return "nothing was found"

    def backup(self) -> str:
        with tempfile.TemporaryDirectory() as folder:
            run([self.site.program, "backup", "take", *self.site.where, "--folder", folder])
            size = sum(file.stat().st_size for file in Path(folder).rglob("*"))
        return f"{size / 1e9:,.2f} GB"

    def drop(self) -> str:
        before, began = self.stored_bytes(), time.monotonic()
        self.psql("-c", "DROP TABLE accounts")
        answered = time.monotonic() - began
        self.psql("-c", "DROP TABLE transfers, holds")
        wait_until(lambda: self.stored_bytes() < before / 10, "the disks have their room back")
        return f"it answered in {answered:.2f} s, and nine tenths of the room are back"
