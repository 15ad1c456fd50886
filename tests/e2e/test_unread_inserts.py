"""Inserts that read no leaf of a large index leave it right on every node, also across a crash."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import wait_until

NOTE = " || ".join(f"md5(n || '.{part}')" for part in range(8))
ADD = f"INSERT INTO t VALUES (%(n)s, {NOTE.replace('(n ', '(%(n)s::int ')})"


def add_rows(cluster, node, first, add):
    """Some keys are rolled back or deleted, and then used again."""
    with contextlib.suppress(psycopg.OperationalError), cluster.connect(node) as session:
        for number in range(first, first + 1_000_000):
            if number % 5 == 0:
                with session.transaction(force_rollback=number % 10 == 0):
                    session.execute(add, {"n": number})
                session.execute("DELETE FROM t WHERE id = %s", [number])
            session.execute(add, {"n": number})


@pytest.mark.parametrize("add", [ADD, f"{ADD} ON CONFLICT (id) DO NOTHING"],
                         ids=["plain", "on_conflict"])
def test_an_index_far_larger_than_memory_is_right_after_a_failover(start_cluster, add):
    cluster = start_cluster(memory="32MB")
    cluster.psql(f"""
        CREATE TABLE t (id int PRIMARY KEY, note text);
        INSERT INTO t SELECT n, {NOTE} FROM generate_series(1, 100000) n;
        CREATE INDEX ON t (note)""")
    primary = cluster.primary()
    with ThreadPoolExecutor() as threads:
        writers = [threads.submit(add_rows, cluster, primary, each * 10**6, add)
                   for each in (1, 2, 3)]
        try:
            wait_until(lambda: cluster.status()[primary]["counters"].get("unread_inserts", 0) > 300,
                       "many inserts have read no leaf")
        finally:
            cluster.kill(primary)
    assert [writer.result() for writer in writers] == [None] * 3
    cluster.start_node(primary)
    cluster.wait_until_all_serve()
    cluster.wait_for_replicas()
    assert [cluster.rows("SELECT baton_check('t')", node) for node in range(3)] == [[([],)]] * 3
