"""A load at the night's pace beside the recording clients, on tables larger than the memory.

It is pgbench's own transaction, sent in one piece, so the checks of pgbench's totals cover it. On
each node a reader also compares scattered balances with their histories, through an index.
"""

import contextlib
import random
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from . import recorder
from .lab import Lab
from .wire import Failure, Session

PAYMENT = r"""\set aid random(1, 100000 * :scale)
\set bid random(1, :scale)
\set tid random(1, 10 * :scale)
\set delta random(-5000, 5000)
\startpipeline
UPDATE pgbench_accounts SET abalance = abalance + :delta WHERE aid = :aid;
INSERT INTO pgbench_history (tid, bid, aid, delta, mtime) VALUES (:tid, :bid, :aid, :delta, now());
UPDATE pgbench_tellers SET tbalance = tbalance + :delta WHERE tid = :tid;
UPDATE pgbench_branches SET bbalance = bbalance + :delta WHERE bid = :bid;
\endpipeline
"""
COMPARED = 100
BALANCED = """SELECT count(*)
              FROM generate_series({}, {}) n JOIN pgbench_accounts a ON a.aid = n * {}
              WHERE abalance = (SELECT coalesce(sum(delta), 0) FROM pgbench_history h
                                WHERE h.aid = a.aid)"""
# The counters that show each form of a leaf in use.
FORMS = ["page_misses", "pages_packed", "pages_unpacked", "change_bytes_queued", "pages_merged",
         "row_cache_hits"]
FORMS_OF_FULL_COPIES = ["unread_inserts"]
BORROWED_FORMS = ["excerpts_borrowed", "leaf_parts_borrowed"]


class Crowd:
    def __init__(self, lab: Lab, load: recorder.Load, least_rate: int):
        self.lab, self.load, self.least_rate = lab, load, least_rate
        self.stopping = threading.Event()
        self.counters: Counter[str] = Counter()  # The most that any one process showed.
        self.answers: list[int] = []
        self.seconds = 0.0

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        began = time.monotonic()
        with ThreadPoolExecutor(2 + len(self.load.hosts)) as pool:
            jobs = [pool.submit(self.pay), pool.submit(self.watch_counters),
                    *(pool.submit(self.compare, host) for host in self.load.hosts)]
            try:
                yield
            finally:
                self.stopping.set()
        self.seconds = time.monotonic() - began
        for job in jobs:
            job.result()

    def pay(self) -> None:
        """It offers three times the least rate, which must hold with the outages counted in."""
        recorder.on_primary(self.load.hosts,
                            "CREATE INDEX IF NOT EXISTS pgbench_by_aid ON pgbench_history (aid)")
        script = self.load.folder / "payment.sql"
        script.write_text(PAYMENT)
        recorder.keep_running_pgbench(
            self.load, self.stopping, "crowd.log", "--client=96", f"--rate={3 * self.least_rate}",
            "--jobs=8", f"--file={script}", f"--scale={self.load.pgbench_scale}")

    def compare(self, host: str) -> None:
        chance = random.Random(f"{self.load.seed} {host}")
        while not self.stopping.wait(0.1):
            with contextlib.suppress(Failure), Session(host, 5) as session:
                while not self.stopping.wait(0.05):
                    first = chance.randrange(1, 1000 - COMPARED)
                    self.answers.append(int(session.row(BALANCED.format(
                        first, first + COMPARED - 1, 100 * self.load.pgbench_scale))[0]))

    def watch_counters(self) -> None:
        while not self.stopping.wait(2):
            with contextlib.suppress(ValueError, subprocess.TimeoutExpired):  # etcd is away.
                for node in self.lab.status():
                    self.counters |= Counter(node["counters"])

    def report(self) -> bool:
        host = self.load.hosts[0]
        with recorder.caught_up(host, recorder.on_primary(self.load.hosts, "SELECT 1")) as session:
            rate = int(session.row("SELECT count(*) FROM pgbench_history")[0]) / self.seconds
        forms = FORMS + (BORROWED_FORMS if self.lab.servers else FORMS_OF_FULL_COPIES)
        counts = {**{form: self.counters[form] for form in forms}, "comparisons": len(self.answers)}
        print(f"The crowd made {rate:,.0f} commits a second for {self.seconds:.0f} s, with",
              ", ".join(f"{count:,} {what}" for what, count in counts.items()))
        problems = [f"It saw no {what}" for what, count in counts.items() if not count]
        if rate < self.least_rate:
            problems.append(f"That is under {self.least_rate:,} a second")
        if wrong := sum(answer != COMPARED for answer in self.answers):
            problems.append(f"BROKEN {wrong} times: a balance differs from its history")
        print("\n".join(problems) or "Every balance agreed with its history")
        return not problems
