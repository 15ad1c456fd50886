"""LISTEN and NOTIFY."""

import select
import threading

import psycopg
import pytest
from harness import PATIENCE_SECONDS, paused, wait_until


class Listener:
    def __init__(self, session, sql="LISTEN paid"):
        self.session, self.heard = session, []
        session.add_notify_handler(lambda notice: self.heard.append(notice.payload))
        session.execute(sql)

    def after(self, sql):
        self.session.execute(sql)
        heard, self.heard = self.heard, []
        return heard

    def next(self):
        """Waits without sending anything."""
        wire = self.session.pgconn
        while not self.heard:
            assert select.select([wire.socket], [], [], PATIENCE_SECONDS)[0]
            wire.consume_input()
            while notice := wire.notifies():
                self.heard.append(notice.extra.decode())
        return self.heard.pop(0)


def test_they_follow_transactions_and_savepoints(standalone):
    with standalone.connect() as session, standalone.connect() as other:
        own = Listener(session, "SELECT")
        assert own.after("LISTEN paid; NOTIFY paid, 'a'; NOTIFY paid; NOTIFY paid, 'a';"
                         "NOTIFY other") == ["a", ""]
        assert own.after("BEGIN; SAVEPOINT s; NOTIFY paid, 'b'; NOTIFY paid, 'c'; UNLISTEN *;"
                         "ROLLBACK TO s; SELECT pg_notify('paid', 'c')") == []
        other.execute("NOTIFY paid, 'd'")
        assert own.after("SELECT") == []
        assert own.after("COMMIT") == ["d", "c"]
        assert own.after("BEGIN; NOTIFY paid; LISTEN other; ROLLBACK; NOTIFY other") == []
        assert session.execute("SELECT pg_listening_channels()").fetchall() == [("paid",)]
        many = "SELECT pg_notify('paid', i::text) FROM generate_series(1, 20000) i"
        assert own.after(many) == [str(i + 1) for i in range(20000)]
        for arguments in ("'', ''", "NULL, ''", "'paid', repeat('x', 8000)"):
            with pytest.raises(psycopg.errors.InvalidParameterValue):
                session.execute(f"SELECT pg_notify({arguments})")
        session.execute("DISCARD ALL")
        assert own.after("NOTIFY paid") == []


@pytest.mark.parametrize("node", [0, 1])
def test_each_commit_is_read_at_first_or_heard_in_order_and_can_then_be_read(cluster, node):
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n")
    cluster.wait_for_replicas()
    stop = threading.Event()

    def pay():
        with cluster.connect(0) as session:
            while not stop.is_set():
                session.execute("UPDATE t SET n = n + 1 RETURNING pg_notify('paid', n::text)")

    payers = [threading.Thread(target=pay) for _ in range(3)]
    for payer in payers:
        payer.start()
    try:
        with cluster.connect(node) as session:
            listener = Listener(session)
            for _ in range(30):
                listener.after("UNLISTEN *")
                session.execute("LISTEN paid")
                known = session.execute("TABLE t").fetchone()[0]
                first = int(listener.next())
                assert first <= known + 1
                for expected in range(first + 1, first + 5):
                    assert int(listener.next()) == expected
                    assert session.execute("TABLE t").fetchone()[0] >= expected
    finally:
        stop.set()
        for payer in payers:
            payer.join()


def test_nothing_is_heard_of_a_commit_that_is_not_saved(cluster):
    with cluster.connect(0) as session, cluster.connect(0) as other:
        listener = Listener(session)
        sender = threading.Thread(target=other.execute, args=["NOTIFY paid, 'a'"])
        with paused(cluster.pid_of("node1")), paused(cluster.pid_of("node2")):
            sender.start()
            early = select.select([session.pgconn.socket], [], [], 0.2)[0]
        sender.join()
        assert not early and listener.next() == "a"


def test_a_listener_that_takes_none_is_ended_and_holds_up_nobody(standalone):
    with standalone.connect() as stuck, standalone.connect() as session:
        stuck.execute("LISTEN paid")
        stuck.execute("BEGIN")
        own = Listener(session)
        for _ in range(10):
            assert len(own.after("SELECT pg_notify('paid', repeat('x', 7000) || i) "
                                 "FROM generate_series(1, 500) i")) == 500
        with pytest.raises(psycopg.OperationalError):
            stuck.execute("COMMIT")


def test_renewing_a_channel_in_one_transaction_leaves_no_gap(standalone):
    with standalone.connect() as session, standalone.connect() as other:
        own = Listener(session)
        session.execute("BEGIN")
        other.execute("NOTIFY paid, 'meanwhile'")
        assert own.after("UNLISTEN *; LISTEN paid; COMMIT") == ["meanwhile"]


def test_the_rest_of_a_failed_copy_leaves_a_listener_listening(standalone):
    with standalone.connect() as session:
        own = Listener(session, "CREATE TABLE t (n int); LISTEN paid")
        with pytest.raises(psycopg.errors.InvalidTextRepresentation):
            with session.cursor().copy("COPY t FROM STDIN") as copy:
                copy.write("bad\n" + "1\n" * 200_000)
        standalone.psql("NOTIFY paid, 'a'")
        assert own.next() == "a"


def test_listeners_that_stop_reading_are_ended_before_one_that_keeps_up(standalone):
    send = "SELECT count(pg_notify(%s, rpad(i::text, 7900))) FROM generate_series(1, %s::int) i"
    writing = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'ClientWrite'"
    with (standalone.connect() as first, standalone.connect() as second,
          standalone.connect() as session):
        own = Listener(session)
        for stalled, channel in (first, "first"), (second, "second"):
            stalled.execute(f"LISTEN {channel}")
            stalled.execute("BEGIN")
            session.execute(send, [channel, 2030])
        for stalled in first, second:
            stalled.pgconn.send_query(b"COMMIT")
        wait_until(lambda: session.execute(writing).fetchone() == (2,), "both have stalled")
        session.execute(send, ["paid", 1800])
        assert len(own.heard) == 1800
        first.close()
        second.close()
