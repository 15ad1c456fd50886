"""Clients that pay without pause, and remember what they were told about each payment."""

import itertools
import random
import threading
import time

import psycopg
from harness import wait_until

PAYMENT = """BEGIN;
    UPDATE accounts SET balance = balance + {low_delta} WHERE id = {low};
    UPDATE accounts SET balance = balance - {low_delta} WHERE id = {high};
    INSERT INTO transfers (from_account, to_account, amount, created_at, memo)
        VALUES ({high}, {low}, {low_delta}, now(), 'test {number}');
    INSERT INTO holds (account, amount, created_at) VALUES ({low}, 1, now());
    DELETE FROM holds
        WHERE id = (SELECT id FROM holds ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"""


class Payers:
    """Use as a context manager. They find the primary by themselves, as libpq lets any client."""

    def __init__(self, cluster, accounts, sessions=8):
        self.cluster = cluster
        self.accounts = accounts
        env, nodes = cluster.env(), range(min(3, cluster.replicas + 1))
        self.login = {"host": ",".join("127.0.0.1" for _ in nodes),
                      "port": ",".join(str(cluster.port + node) for node in nodes),
                      "user": env["PGUSER"], "dbname": env["PGDATABASE"],
                      "password": env["PGPASSWORD"], "target_session_attrs": "read-write",
                      "connect_timeout": 5, "autocommit": True, "prepare_threshold": None}
        self.numbers = itertools.count()
        self.acknowledged = set()
        self.in_doubt = set()  # COMMIT was sent, and the connection was lost.
        self.stopping = threading.Event()
        self.threads = [threading.Thread(target=self.keep_paying, args=[seed], daemon=True)
                        for seed in range(sessions)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, failure, *_):
        self.stopping.set()
        if not failure:
            wait_until(lambda: not any(t.is_alive() for t in self.threads), "the payers stop")

    def keep_paying(self, seed):
        chance = random.Random(seed)
        while not self.stopping.is_set():
            try:
                with psycopg.connect(**self.login) as session:
                    while not self.stopping.is_set():
                        self.pay(session, chance)
            except (psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction):
                time.sleep(0.02)

    def pay(self, session, chance):
        number = next(self.numbers)
        low = chance.choice([1, chance.randrange(1, self.accounts)])  # Account 1 is hot.
        session.execute(PAYMENT.format(low=low, high=chance.randint(low + 1, self.accounts),
                                       low_delta=chance.randint(1, 500), number=number))
        try:
            session.execute("COMMIT")
        except psycopg.Error as error:
            # An ordinary error promises that the payment did not happen.
            if error.diag.severity_nonlocalized != "ERROR" or error.sqlstate in ("08007", "40003"):
                self.in_doubt.add(number)
            raise
        self.acknowledged.add(number)

    def wait_for(self, payments):
        """Return once that many more have been acknowledged."""
        wanted = len(self.acknowledged) + payments

        def paid():
            assert not self.cluster.bug_reports()
            assert all(thread.is_alive() for thread in self.threads), "a payer got an odd error"
            return len(self.acknowledged) >= wanted
        wait_until(paid, "payments are acknowledged")

    def check(self):
        """Every node has each acknowledged payment once, no refused one, and balanced books."""
        self.cluster.wait_until_all_serve()
        self.check_answers()

    def check_answers(self):
        self.cluster.check_night()
        for node in range(self.cluster.replicas + 1):
            new_memos = f"SELECT memo FROM transfers WHERE id > {self.accounts}"
            memos = self.cluster.rows(new_memos, node)
            found = {int(memo.split()[1]) for memo, in memos}
            assert len(found) == len(memos), f"node {node} has a payment twice"
            assert self.acknowledged - found == set(), f"node {node} lost acknowledged payments"
            assert found - self.acknowledged <= self.in_doubt, f"node {node} kept refused payments"
            by_index = "SELECT count(*) FROM transfers WHERE to_account = 1"
            by_scan = "SELECT count(*) FROM transfers WHERE to_account + 0 = 1"
            assert self.cluster.rows(by_index, node) == self.cluster.rows(by_scan, node)
