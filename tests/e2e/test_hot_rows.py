"""Many sessions on very few rows, with partial rollbacks, foreign keys and keys that move.

No session has a timeout, and none stops until each has made its share of commits. So a session that
starves, or a queue that stops, fails the test as surely as a wrong sum does.
"""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import wait_until


def run_load(cluster, clients, commits_each, faults_query):
    """Each client is a function that runs one transaction, up to its commit, and returns what that
    adds to a total. Returns the total of those that committed. The query must never give a row."""
    stopping = threading.Event()
    commits = [0] * len(clients)
    sessions = [cluster.connect() for _ in clients]

    def work(number):
        chance, session, total = random.Random(number), sessions[number], 0
        while not stopping.is_set():
            try:
                session.execute("BEGIN")
                added = clients[number](session, chance)
                if chance.random() < 0.8:
                    session.execute("COMMIT")
                    total += added
                    commits[number] += 1
                    continue
            except (psycopg.errors.ForeignKeyViolation, psycopg.errors.DeadlockDetected,
                    psycopg.errors.SerializationFailure):
                pass
            session.execute("ROLLBACK")
        return total

    with ThreadPoolExecutor(len(clients)) as pool, cluster.connect() as auditor:
        workers = [pool.submit(work, number) for number in range(len(clients))]

        def all_have_had_their_share():
            assert auditor.execute(faults_query).fetchall() == []
            return min(commits) >= commits_each or any(worker.done() for worker in workers)
        try:
            wait_until(all_have_had_their_share, "every client has made its commits")
            stopping.set()
            wait_until(lambda: all(worker.done() for worker in workers), "every client has ended")
        finally:
            stopping.set()
            for session, worker in zip(sessions, workers):
                if not worker.done():
                    session.cancel()
        assert auditor.execute(faults_query).fetchall() == []
    for session in sessions:
        session.close()
    return sum(worker.result() for worker in workers)


def check_every_node(cluster, baton, query, expected):
    cluster.wait_for_replicas()
    for node in range(cluster.replicas + 1):
        assert cluster.rows(query, node) == [(expected,)]
    checked = baton("check", env=cluster.environment())
    assert checked.returncode == 0, checked.stdout + checked.stderr


BANK = """
    CREATE TABLE account (id int PRIMARY KEY, balance bigint);
    CREATE INDEX ON account (balance);
    CREATE TABLE entry (id serial PRIMARY KEY, account int REFERENCES account);
    CREATE INDEX ON entry (account);
    CREATE TABLE receipt (id serial PRIMARY KEY, code int UNIQUE);
    INSERT INTO account SELECT generate_series(1, 20), 0;
    INSERT INTO receipt (code) VALUES (0)"""
UNBALANCED = """SELECT * FROM account a
                WHERE balance <> (SELECT count(*) FROM entry WHERE account = a.id)"""
BOOK = "INSERT INTO entry (account) VALUES ({0})"
CREDIT = "UPDATE account SET balance = balance + 1 WHERE id = {0}"


def payment(*statements, payee=lambda: 1):
    def pay(session, _chance):
        account = payee()
        for statement in statements:
            session.execute(statement.format(account))
        return 1
    return pay


@pytest.mark.sanitize
@pytest.mark.long
def test_nothing_remains_of_a_rollback_that_followed_partial_ones(cluster, baton):
    cluster.psql(BANK)
    held = 1

    # It takes an account that nobody wants yet, so that its change is its only lock. Then the
    # payers ask for that one, while it rolls a little back hundreds of times.
    def make_mistake(session, chance):
        nonlocal held
        account = held % 20 + 1
        session.execute(f"SAVEPOINT first; UPDATE account SET balance = -1000 WHERE id = {account}")
        held = account
        session.execute("SELECT pg_sleep(0.003)")
        session.execute(chance.choice([
            "SAVEPOINT s" + "; INSERT INTO receipt DEFAULT VALUES; ROLLBACK TO s" * 100,
            """INSERT INTO receipt (code) SELECT 0 FROM generate_series(1, 1000)
               ON CONFLICT DO NOTHING"""]))
        session.execute("ROLLBACK TO first")
        return 0

    payers = [payment(CREDIT, BOOK, payee=lambda: held)] * 4
    paid = run_load(cluster, [make_mistake, *payers], 60, UNBALANCED)
    check_every_node(cluster, baton, "SELECT sum(balance) FROM account", paid)


@pytest.mark.sanitize
@pytest.mark.parametrize("lock", ["NO KEY UPDATE", "UPDATE"])
def test_every_payer_gets_its_turn_under_a_foreign_key(cluster, baton, lock):
    cluster.psql(BANK)
    clients = [payment(BOOK, CREDIT, "SELECT pg_sleep(0.002)")] * 12 + [
        payment(CREDIT, BOOK),
        payment(f"SELECT FROM account WHERE id = 1 FOR {lock}", BOOK, CREDIT)]
    paid = run_load(cluster, clients, 30, UNBALANCED)
    check_every_node(cluster, baton, "SELECT sum(balance) FROM account", paid)


def test_an_update_counts_each_row_once_while_keys_go_round(cluster, baton):
    cluster.psql("""
        CREATE TABLE seat (place int PRIMARY KEY, guest int UNIQUE, meals int);
        INSERT INTO seat SELECT i, i, 0 FROM generate_series(1, 5) i""")

    # Those who change one row each cannot deadlock with the one who moves them all.
    def rotate(session, _chance):
        session.execute("UPDATE seat SET place = -place; UPDATE seat SET place = -place % 5 + 1")
        return 0

    def serve(session, chance):
        query = f"UPDATE seat SET meals = meals + 1 WHERE guest = {chance.randint(1, 5)}"
        assert session.execute(query).rowcount == 1
        return 1

    served = run_load(cluster, [rotate, serve, serve, serve], 150,
                      "SELECT FROM seat HAVING count(DISTINCT guest) <> 5")
    check_every_node(cluster, baton, "SELECT sum(meals) FROM seat", served)


@pytest.mark.sanitize
def test_no_line_outlives_its_invoice(cluster, baton):
    cluster.psql("""
        CREATE TABLE invoice (id int PRIMARY KEY, edits int);
        CREATE TABLE line (id serial PRIMARY KEY, invoice int REFERENCES invoice ON DELETE CASCADE,
                           rank int, UNIQUE (invoice, rank) DEFERRABLE)""")

    def on_any_invoice(*statements):
        def change(session, chance):
            invoice = chance.randint(1, 2)
            for statement in statements:
                session.execute(statement.format(invoice))
            return 0
        return change

    create = "INSERT INTO invoice VALUES ({0}, 0) ON CONFLICT DO NOTHING"
    clients = [
        on_any_invoice(create),
        on_any_invoice("""INSERT INTO invoice VALUES ({0}, 0)
                          ON CONFLICT (id) DO UPDATE SET edits = 1""",
                       "DELETE FROM invoice WHERE id = {0}"),
        on_any_invoice("UPDATE line SET rank = rank + 1 WHERE invoice = {0}"),
        on_any_invoice(create, "INSERT INTO line (invoice) VALUES ({0})"),
        on_any_invoice("""WITH made AS (INSERT INTO invoice VALUES ({0}, 0) ON CONFLICT DO NOTHING
                                        RETURNING id)
                          INSERT INTO line (invoice, rank)
                          SELECT id, generate_series(1, 300) FROM made""")]
    orphans = "FROM line WHERE invoice NOT IN (SELECT id FROM invoice)"
    run_load(cluster, clients, 150, f"SELECT * {orphans}")
    check_every_node(cluster, baton, f"SELECT count(*) {orphans}", 0)
