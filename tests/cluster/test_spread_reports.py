"""One report on many replicas gives what one node would."""

import contextlib
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from comparison import compare
from harness import paused, wait_until
from oracle import postgres_session
from workloads import ON_MANY_LEAVES

SETUP = """
    CREATE TABLE merchants AS SELECT g AS id, 'kind ' || g % 5 AS kind
    FROM generate_series(1, 50) g;
    CREATE TABLE payments (id int PRIMARY KEY, merchant int, amount numeric(12, 2), at timestamptz);
    INSERT INTO payments SELECT g, g % 60, g % 1000 / 7.0,
        '2030-01-01Z'::timestamptz + g * '1 min'::interval
    FROM generate_series(1, 12000) g;
    CREATE TABLE days (LIKE payments) PARTITION BY RANGE (at);
    CREATE TABLE early PARTITION OF days FOR VALUES FROM (MINVALUE) TO ('2030-01-03Z');
    CREATE TABLE middle PARTITION OF days FOR VALUES FROM ('2030-01-03Z') TO ('2030-01-04Z');
    CREATE TABLE late PARTITION OF days DEFAULT;
    INSERT INTO days TABLE payments"""
TOTAL = "SELECT count(*), sum(amount) FROM payments"
SHARES = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'a share of%'"


@pytest.fixture
def spread(start_cluster):
    """A cluster, a replica that does not vote, and a session there that spreads all it can."""
    cluster = start_cluster(replicas=4)
    cluster.psql(SETUP)
    cluster.wait_for_replicas()
    node = wait_until(lambda: cluster.with_role("replica"), "a replica serves")[0]
    with cluster.connect(node) as session:
        session.execute("SET debug_parallel_query = on")
        yield cluster, node, session


def others(cluster, node):
    return [other for other in range(5) if other not in (node, cluster.primary())]


def rows_read(cluster, node):
    return cluster.rows("SELECT sum(seq_tup_read) FROM pg_stat_user_tables", node)[0][0]


def is_helped(session, sql, parameters=None):
    """Whether this node ran fewer than the four shares."""
    plan = str(session.execute(f"EXPLAIN (ANALYZE) {sql}", parameters).fetchall())
    below = re.search(r"Spread Over Replicas.*?Aggregate.*?(loops=\d+|never executed)", plan)
    assert below, plan
    return below[1] != "loops=4"


def assert_same_when_spread(session, sql, parameters=None):
    session.execute("SET baton.max_replicas_per_query = 0")
    alone = session.execute(sql, parameters).fetchall()
    session.execute("RESET baton.max_replicas_per_query")
    for _ in range(3):
        wait_until(lambda: is_helped(session, sql, parameters), "another replica takes a share")
        assert session.execute(sql, parameters).fetchall() == alone
    return alone


def test_joins_partitions_parameters_and_settings_go_along(spread):
    cluster, node, session = spread
    on_primary = rows_read(cluster, cluster.primary())
    session.execute("SET TimeZone = 'Asia/Kolkata'; SET DateStyle = 'German'; BEGIN")
    assert_same_when_spread(session, """
        SELECT kind, at::date::text, count(*), avg(amount), max(now()::text)
        FROM payments p LEFT JOIN merchants m ON m.id = merchant WHERE amount > %s
        GROUP BY 1, 2 ORDER BY 1, 2""", [20])
    assert assert_same_when_spread(
        session, "SELECT count(*) FROM days WHERE at >= '2030-01-03Z'") == [(9121,)]
    wait_until(lambda: session.execute(TOTAL) and all(
        rows_read(cluster, other) for other in others(cluster, node)), "every replica has read")
    assert rows_read(cluster, cluster.primary()) == on_primary


def test_shares_have_the_callers_snapshot_and_rights(spread):
    cluster, node, session = spread
    cluster.psql("CREATE ROLE clerk; GRANT SELECT ON payments TO clerk")
    cluster.wait_for_replicas()
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    before = session.execute(TOTAL).fetchall()
    cluster.psql("UPDATE payments SET amount = 0; ALTER TABLE payments ADD note text")
    cluster.wait_for_replicas()
    assert assert_same_when_spread(session, TOTAL) == before
    session.execute("COMMIT; SET ROLE clerk")
    assert assert_same_when_spread(session, TOTAL) == [(12000, 0)]
    cluster.psql("CREATE POLICY own ON payments TO clerk "
                 "USING (merchant = current_setting('app.merchant')::int); "
                 "ALTER TABLE payments ENABLE ROW LEVEL SECURITY")
    cluster.wait_for_replicas()
    session.execute("SET app.merchant = 1")

    def is_right_and_helped():  # Under a policy, EXPLAIN does not tell.
        earlier = sum(rows_read(cluster, other) for other in others(cluster, node))
        assert session.execute(TOTAL).fetchall() == [(200, 0)]
        return sum(rows_read(cluster, other) for other in others(cluster, node)) > earlier

    for _ in range(3):
        wait_until(is_right_and_helped, "another replica takes a share")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        session.execute("SELECT count(*) FROM days")
    with cluster.connect() as writer:
        writer.execute("SET debug_parallel_query = on; BEGIN; DELETE FROM payments WHERE id > 1")
        assert writer.execute(TOTAL).fetchall() == [(1, 0)]


def test_a_share_is_redone_if_its_replica_is_paused_or_gone(spread):
    cluster, node, session = spread
    total = assert_same_when_spread(session, TOTAL)
    with pytest.raises(psycopg.errors.DivisionByZero):
        session.execute("SELECT sum(1 / (id - 1)) FROM payments")
    other = others(cluster, node)[-1]
    with paused(cluster.status()[other]["pid"]):
        assert session.execute(TOTAL).fetchall() == total
    cluster.kill(other)
    assert assert_same_when_spread(session, TOTAL) == total


def test_busy_replicas_take_no_shares(start_cluster):
    cluster = start_cluster(replicas=2, options=["--replica-workers=1"])
    cluster.psql("CREATE TABLE payments AS SELECT generate_series(1, 30000) AS id; "
                 "CREATE TABLE fees AS SELECT generate_series(1, 400) AS id")
    cluster.wait_for_replicas()
    replicas = [node for node in range(3) if node != cluster.primary()]

    def has_help(session):
        before = [rows_read(cluster, node) for node in replicas]
        count = session.execute("SELECT count(*) FROM payments p JOIN fees f ON p.id > f.id")
        assert count.fetchall() == [(30000 * 400 - 200 * 401,)]
        return before != [rows_read(cluster, node) for node in replicas]

    with cluster.connect() as session:
        with contextlib.ExitStack() as loads:
            for node in replicas:
                load = loads.enter_context(contextlib.closing(cluster.connect(node)))
                load.pgconn.send_query(b"DO $$ BEGIN LOOP END LOOP; END $$")
                loads.callback(load.cancel)
            wait_until(lambda: not has_help(session), "the busy replicas are left alone")
        wait_until(lambda: has_help(session), "the idle replicas help")


def test_a_cancel_reaches_the_shares(spread):
    cluster, node, session = spread
    assert_same_when_spread(session, TOTAL)

    def running():
        return sum(cluster.rows(SHARES, other)[0][0] for other in others(cluster, node))

    session.pgconn.send_query(b"SELECT count(*) FROM payments a, payments b, payments c "
                              b"WHERE a.id + b.id <> c.id")
    wait_until(running, "a share is running")
    session.cancel()
    assert b"canceling statement" in session.pgconn.get_result().error_message
    wait_until(lambda: not running(), "every share has stopped")
    session.close()


@pytest.mark.parametrize("options", [["--tls"], ["--page-servers=2", "--page-copies=2"]])
def test_totals_hold_beside_transfers_and_changes_of_primary(start_cluster, options):
    cluster = start_cluster(replicas=3, options=options)
    cluster.psql(SETUP)
    cluster.wait_for_replicas()
    [total] = cluster.rows(TOTAL)
    ended = threading.Event()

    def repeat(node, sql):
        seen = set()
        while not ended.wait(0.05):
            with contextlib.suppress(psycopg.OperationalError), cluster.connect(node) as session:
                session.execute("SET debug_parallel_query = on")
                while not ended.wait(0.01):
                    with contextlib.suppress(psycopg.errors.ReadOnlySqlTransaction):
                        seen.update(session.execute(sql))
        return seen

    def check():
        cluster.wait_until_all_serve()
        with cluster.connect() as session:
            session.execute("SET debug_parallel_query = on")
            assert assert_same_when_spread(session, TOTAL) == [total]

    transfer = ("UPDATE payments SET amount = amount + sign(id - 6000.5) "
                "WHERE id IN (1, 12000) RETURNING true")
    with ThreadPoolExecutor(8) as pool:
        runs = [pool.submit(repeat, node, sql) for node in range(4) for sql in (TOTAL, transfer)]
        try:
            check()
            voter = cluster.with_role("sync")[0]
            wait_until(lambda: cluster.switch_over(voter), "the primary hands over")
            check()
            cluster.kill(old := cluster.primary())
            cluster.start_node(old)
            check()
        finally:
            ended.set()
    assert set().union(*(run.result() for run in runs)) == {total, (True,)}


@pytest.mark.sanitize
def test_generated_reports_agree_with_postgresql(start_cluster, monkeypatch):
    monkeypatch.setenv("BATON_DEBUG_PACKING", "1")
    cluster = start_cluster(replicas=2)
    with cluster.connect() as session, postgres_session() as postgres:
        session.execute("SET debug_parallel_query = on")
        for seed in (1, 2):
            assert not compare(ON_MANY_LEAVES["reports"], seed, postgres, session).differences
