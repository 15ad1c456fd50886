"""Sessions fight over a few keys. Whatever commits, the constraints and indexes must hold."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psycopg
import pytest
from harness import wait_until

# Duplicates, missing parents, serialization failures and deadlocks.
EXPECTED = {"23505", "23503", "40001", "40P01"}


@contextmanager
def churn(cluster, statements, keys, sessions=6):
    """Runs random transactions, and yields a function that waits for more of them to commit."""
    stopping = threading.Event()
    commits = []

    def work(seed):
        chance = random.Random(seed)
        with cluster.connect() as session:
            session.execute("SET lock_timeout = '20ms'")
            while not stopping.is_set():
                level = chance.choice(["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ"])
                try:
                    session.execute(f"BEGIN ISOLATION LEVEL {level}")
                    for sql in chance.choices(statements, k=chance.randint(1, 3)):
                        session.execute(sql.format(*chance.choices(range(keys), k=2)))
                    session.execute(chance.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
                    commits.append(seed)
                except psycopg.Error as error:
                    assert error.sqlstate in EXPECTED | {"55P03"}, error
                    session.execute("ROLLBACK")

    with ThreadPoolExecutor(sessions) as pool:
        workers = [pool.submit(work, seed) for seed in range(sessions)]

        def wait_for(more):
            wanted = len(commits) + more
            wait_until(lambda: len(commits) >= wanted or any(w.done() for w in workers),
                       "transactions end")
        try:
            yield wait_for
        finally:
            stopping.set()
            for worker in workers:
                worker.result()


@pytest.mark.sanitize
@pytest.mark.parametrize("key", ["id", "code"])
@pytest.mark.parametrize("action", ["NO ACTION", "CASCADE", "SET NULL"])
def test_no_child_is_ever_left_without_its_parent(standalone, key, action):
    standalone.psql(f"""
        CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE, n int DEFAULT 0);
        CREATE TABLE child (id int PRIMARY KEY,
            parent int REFERENCES parent ({key}) ON DELETE {action} ON UPDATE {action});
        CREATE INDEX ON child (parent)""")
    statements = [
        "INSERT INTO parent VALUES ({0}, {1}) ON CONFLICT DO NOTHING",
        "UPDATE parent SET n = n + 1 WHERE id = {0}",
        "UPDATE parent SET id = {1} WHERE id = {0}",
        "UPDATE parent SET code = {1} WHERE id = {0}",
        "DELETE FROM parent WHERE id = {0}",
        "INSERT INTO child VALUES ({0}, {1}) ON CONFLICT (id) DO UPDATE SET parent = {1}",
        "UPDATE child SET id = {1} WHERE id = {0}",
        "DELETE FROM child WHERE id = {0}",
    ]
    orphans = f"""SELECT * FROM child WHERE parent NOT IN (SELECT {key} FROM parent)
                  AND parent IS NOT NULL"""
    with churn(standalone, statements, keys=6) as wait_for, standalone.connect() as session:
        for _ in range(60):
            wait_for(20)
            for _ in range(10):
                assert session.execute(orphans).fetchall() == []


@pytest.mark.sanitize
@pytest.mark.parametrize("kind", ["INDEX", "UNIQUE INDEX"])
def test_an_index_built_during_churn_has_exactly_the_rows(standalone, kind):
    # The two columns always agree, so the one that is unique keeps the other so.
    standalone.psql("""
        CREATE TABLE t (id int PRIMARY KEY, guard int UNIQUE, n int);
        INSERT INTO t SELECT i, i, i FROM generate_series(100, 10000) AS i""")
    statements = [
        "INSERT INTO t VALUES ({0}, {1}, {1}) ON CONFLICT DO NOTHING",
        "UPDATE t SET guard = {1}, n = {1} WHERE id = {0}",
        "UPDATE t SET id = {1} WHERE id = {0}",
        "DELETE FROM t WHERE id = {0}",
    ]
    by_index = "SELECT n, id FROM t WHERE n BETWEEN 0 AND 99 ORDER BY n"
    by_scan = "SELECT n, id FROM t WHERE n + 0 BETWEEN 0 AND 99 ORDER BY n + 0"
    with churn(standalone, statements, keys=20) as wait_for, standalone.connect() as session:
        for _ in range(40):
            session.execute(f"CREATE {kind} CONCURRENTLY by_n ON t (n)")
            with session.transaction():
                session.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
                assert "by_n" in str(session.execute(f"EXPLAIN {by_index}").fetchall())
                assert session.execute(by_index).fetchall() == session.execute(by_scan).fetchall()
            wait_for(10)
            session.execute("DROP INDEX by_n")
