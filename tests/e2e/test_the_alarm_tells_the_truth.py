"""Seeded faults in the archiver, its slot and the store. Under each, either a restore comes to have
the newest commit or the alarm rises. After each, the archive mends itself and the alarm ends.

For more, set BATON_FAULTS, and BATON_ALARM_SEEDS to a list such as "5 6 7"."""

import contextlib
import os
import random
import re
import shutil
import threading
import time
from urllib.parse import quote

import psycopg
import pytest
import test_object_storage as stored
from harness import LocalCluster, paused, wait_until
from object_store import call, error
from test_backup import MARKS, filler, marks_up_to

vault, seaweedfs = stored.vault, stored.seaweedfs
SEEDS = [int(seed) for seed in os.environ.get("BATON_ALARM_SEEDS", "20").split()]
FAULTS = int(os.environ.get("BATON_FAULTS", 4))
# The manual's minute between looks at the folder, and half a minute for an archive to stand still.
DOCUMENTED_DELAY = 90


class Trial:
    def __init__(self, cluster, vault, seed, folder):
        self.cluster, self.vault, self.folder = cluster, vault, folder
        self.chance = random.Random(seed)
        self.marks = 0
        self.held = []  # Requests that the store has yet to apply.

    def write(self, sql):
        def works():
            with contextlib.suppress(psycopg.OperationalError,
                                     psycopg.errors.ReadOnlySqlTransaction):
                with self.cluster.connect() as session:
                    return session.execute(sql)
        wait_until(works, "the cluster takes a write")

    def commit(self):
        self.marks += 1
        self.write(f"INSERT INTO marks VALUES ({self.marks}) ON CONFLICT DO NOTHING")

    def has_alarm(self):
        return any(node["archive_broken"] for node in self.cluster.status())

    def restores_all(self):
        """Whatever a restore gives must be a prefix of the commits."""
        shutil.rmtree(self.folder, ignore_errors=True)
        done = self.vault.attempt("restore", "--data-dir", self.folder / "node0", "--memory=64MB")
        if done.returncode != 0:
            assert done.returncode == 1, done.stderr
            print("the restore says:", done.stderr.strip())
            return False
        node = LocalCluster(self.cluster.program, self.folder, 0, ["--memory=64MB"])
        try:
            node.start()
            rows = node.rows(MARKS)
        finally:
            node.stop()
        assert rows == marks_up_to(len(rows))
        return len(rows) == self.marks

    def check_truth(self):
        deadline = time.monotonic() + DOCUMENTED_DELAY
        while True:
            is_late = time.monotonic() > deadline
            time.sleep(1)  # Log is archived that often, and each look costs a restore.
            if self.has_alarm() or self.restores_all():
                return
            assert not is_late, "no restore has the newest commit, and there is no alarm"

    def check_mended(self):
        wait_until(lambda: time.sleep(1) or not self.has_alarm() and self.restores_all(),
                   "the alarm is over and a restore has every commit")

    def apply_held(self):
        while self.held:
            self.held.pop()()

    def archiver(self):
        return self.chance.randrange(self.cluster.replicas + 1)

    @contextlib.contextmanager
    def meddling(self, how, kinds=("GET", "PUT|POST|DELETE", "")):
        requests = re.compile(f"({self.chance.choice(kinds)}).*" + self.chance.choice(
            ["", "", "log/head", r"log/\d", "manifest|taken|pruned|delete", "parts", "lock"]))
        share, dice = self.chance.choice([0.3, 1]), random.Random(self.chance.random())
        self.vault.gateway.handle = lambda request, pass_on: (
            how(pass_on) if requests.match(f"{request.command} {request.path}")
            and dice.random() < share else pass_on())
        print("  for", share, "of", requests.pattern)
        try:
            yield
        finally:
            self.vault.gateway.behave()

    def errors(self):
        answer = error(*self.chance.choice([(500, "InternalError"), (503, "SlowDown"),
                                            (403, "AccessDenied")]))
        return self.meddling(lambda _: answer)

    def lost_answers(self):
        return self.meddling(lambda pass_on: pass_on() and None)

    def late_writes(self):
        return self.meddling(self.held.append, ["PUT|POST|DELETE"])

    def repeated_writes(self):
        return self.meddling(lambda pass_on: self.held.append(pass_on) or pass_on(),
                             ["PUT|POST|DELETE"])

    @contextlib.contextmanager
    def silence(self):
        over = threading.Event()
        try:
            with self.meddling(lambda pass_on: over.wait() and pass_on()):
                yield
        finally:
            over.set()

    @contextlib.contextmanager
    def bad_file(self):
        """A node that starts looks at the folder at once, which spares the wait for that."""
        folder = self.chance.choice(["log", "log", "parts", "backups"])
        contents = self.chance.choice([None, b"", b"spoilt"])
        self.commit()
        self.check_mended()
        self.cluster.stop()
        key = self.vault.keys(folder)[-self.chance.randint(1, 3):][0]
        print(" ", key, "becomes", contents)
        if contents is None:
            call(self.vault.server.filer, "DELETE", quote(f"/buckets/ledgers/{key}"))
        else:
            assert self.vault.server.put(key, contents)
        self.cluster.start()
        yield

    @contextlib.contextmanager
    def killed_node(self):
        self.cluster.kill(node := self.archiver())
        self.cluster.start_node(node)
        self.cluster.wait_until_all_serve()
        yield

    @contextlib.contextmanager
    def paused_node(self):
        with paused(self.cluster.status()[self.archiver()]["pid"]):
            yield
        self.cluster.wait_until_all_serve()

    @contextlib.contextmanager
    def slot_is_taken_away(self):
        """The archiver lets go of it while the store is out."""
        sql = self.chance.choice([
            "SELECT pg_drop_replication_slot('baton_archive')",
            "SELECT pg_replication_slot_advance('baton_archive', pg_current_wal_lsn())"])
        self.vault.gateway.handle = lambda *_: error(403, "AccessDenied")
        self.write(f"{filler(2000)}; DROP TABLE filler")
        self.commit()
        self.write(sql)
        self.vault.gateway.behave()
        yield

    def run(self, count):
        faults = [self.errors, self.lost_answers, self.late_writes, self.repeated_writes,
                  self.silence, self.bad_file, self.bad_file, self.killed_node,
                  self.slot_is_taken_away, *[self.paused_node] * (self.cluster.replicas > 0)]
        for _ in range(count):
            fault = self.chance.choice(faults)
            print(time.strftime("%T"), "fault:", fault.__name__)
            with fault():
                self.commit()
                self.check_truth()
            if self.chance.random() < 0.3:
                self.apply_held()
            self.commit()
            self.check_truth() if self.chance.random() < 0.4 else self.check_mended()
        self.apply_held()
        self.check_mended()


@pytest.mark.long
@pytest.mark.parametrize("seed", SEEDS)
def test_the_alarm_tells_the_truth(start_cluster, vault, tmp_path, monkeypatch, seed):
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{vault.server.port}")
    cluster, is_busy = start_cluster(replicas=seed & 2), seed & 1
    cluster.psql("CREATE TABLE marks (n int PRIMARY KEY)")
    interval = "2s" if is_busy else "1h"
    vault.receive_from(cluster, f"backup_interval = '{interval}'\nbackups_kept = 2")
    trial = Trial(cluster, vault, seed, tmp_path / "restored")
    trial.check_mended()
    trial.run(FAULTS)
    if is_busy:
        newest = max(vault.keys("backups"))
        wait_until(lambda: trial.commit() or min(vault.keys("backups")) > newest
                   and vault.attempt("verify").returncode == 0, "only new, sound backups are left")
