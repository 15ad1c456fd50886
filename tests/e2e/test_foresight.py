"""Rows are read before the first lock, however a client sends a transaction in one piece."""

import os
import random

import pytest
from harness import wait_until

ROWS = 40_000
CHANGE = "UPDATE t SET n = n + 1 WHERE id = {}"
MISSES = "SELECT value FROM baton_counters WHERE name = 'page_misses'"
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


def send_script(wire, keys):
    wire.send_query(";".join(map(CHANGE.format, keys)).encode())
    return len(keys) + 1


def send_unnamed(wire, keys):
    wire.enter_pipeline_mode()
    for key in keys:
        wire.send_query_params(CHANGE.format("$1").encode(), [b"%d" % key])
    wire.pipeline_sync()
    return 2 * len(keys) + 1


@pytest.mark.parametrize("send", [send_script, send_unnamed])
def test_later_rows_are_in_memory_while_the_first_waits_for_its_lock(start_cluster, send):
    cluster = start_cluster(replicas=0, memory="32MB")
    chance = random.Random(1)
    with cluster.connect() as holder, cluster.connect() as watcher, cluster.connect() as writer:
        def ask(query):
            return int(watcher.execute(query).fetchone()[0])

        def start():
            results = send(writer.pgconn, [0, *chance.sample(range(ROWS), 8)])
            writer.pgconn.flush()
            return results

        def finish(count):
            results = [writer.pgconn.get_result() for _ in range(count)]
            assert sum(each.command_tuples or 0 for each in results if each) == 9

        holder.execute("CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 0, filler bytea)")
        with holder.cursor().copy("COPY t (id, filler) FROM STDIN") as copy:
            for key in range(ROWS):
                copy.write_row((key, os.urandom(1000)))
        early_misses = 0
        for _ in range(20):
            with holder.transaction():
                holder.execute(CHANGE.format(0))
                before = ask(MISSES)
                results = start()
                wait_until(lambda: ask(WAITERS) == 1, "the writer waits")
                early_misses += ask(MISSES) - before
            finish(results)
        assert early_misses >= 40


@pytest.mark.parametrize("clause", ["", "ON CONFLICT DO NOTHING"])
def test_an_inserts_computed_keys_are_fetched_while_its_first_row_waits(start_cluster, clause):
    cluster = start_cluster(replicas=0, memory="32MB")
    chance = random.Random(1)
    with cluster.connect() as holder, cluster.connect() as watcher, cluster.connect() as writer:
        def ask(query):
            return int(watcher.execute(query).fetchone()[0])

        holder.execute("CREATE TABLE t (id int PRIMARY KEY, filler bytea)")
        with holder.cursor().copy("COPY t FROM STDIN") as copy:
            for key in range(ROWS):
                copy.write_row((2 * key + 1, os.urandom(1000)))
        holder.execute("CHECKPOINT")
        keys = chance.sample(range(1, ROWS), 160)
        early_misses = 0
        for first in range(0, len(keys), 8):
            rows = ", ".join(f"(2 * {key})" for key in [-first, *keys[first:first + 8]])
            with holder.transaction(force_rollback=True):
                holder.execute(f"INSERT INTO t VALUES (2 * {-first})")
                before = ask(MISSES)
                writer.pgconn.send_query(f"INSERT INTO t VALUES {rows} {clause}".encode())
                wait_until(lambda: ask(WAITERS) == 1, "the writer waits")
                early_misses += ask(MISSES) - before
            assert [each and each.command_tuples
                    for each in (writer.pgconn.get_result() for _ in range(2))] == [9, None]
        assert early_misses >= 40


@pytest.mark.parametrize("order", ["key", "insertion"])
def test_a_large_inserts_parents_are_fetched_while_its_first_row_waits(start_cluster, order):
    cluster = start_cluster(replicas=0, memory="32MB")
    with cluster.connect() as holder, cluster.connect() as watcher, cluster.connect() as writer:
        def ask(query):
            return int(watcher.execute(query).fetchone()[0])

        holder.execute(f"""CREATE TABLE t (id int PRIMARY KEY, filler bytea)
                           WITH (row_order = {order}); CREATE TABLE child (id int REFERENCES t)""")
        with holder.cursor().copy("COPY t FROM STDIN") as copy:
            for key in range(ROWS):
                copy.write_row((key, os.urandom(1000)))
        holder.execute("CHECKPOINT")
        with holder.transaction():
            holder.execute("SELECT FROM t WHERE id = 0 FOR UPDATE")
            before = ask(MISSES)
            writer.pgconn.send_query(b"INSERT INTO child SELECT generate_series(0, 30000, 300)")
            wait_until(lambda: ask(WAITERS) == 1, "the writer waits")
            early_misses = ask(MISSES) - before
        assert writer.pgconn.get_result().command_tuples == 101
        assert writer.pgconn.get_result() is None
        assert early_misses >= 30
