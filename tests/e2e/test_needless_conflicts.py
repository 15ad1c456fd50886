"""Only another user's commit to what a transaction has read gives it 40001."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import pytest
from harness import wait_until
from psycopg.errors import SerializationFailure
from test_side_tree import WIDE, share_apart
from waiting import outcome, send, until_waiting

BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE"


@pytest.fixture
def sessions(standalone):
    with standalone.connect() as one, standalone.connect() as other:
        yield one, other


def after_a_wait(standalone, other, change, send_statement):
    """Has the statement wait for the other's change, which then commits."""
    other.execute(f"BEGIN; {change}")
    send_statement()
    with standalone.connect() as watcher:
        until_waiting(watcher)
    other.execute("COMMIT")


@pytest.mark.parametrize("level, change", [
    ("SERIALIZABLE", "DECLARE c CURSOR FOR SELECT 1; UPDATE t SET body = reverse(body)"),
    ("REPEATABLE READ", "CREATE INDEX ON t (md5(body))"),
    ("REPEATABLE READ", "ALTER TABLE t ALTER n TYPE bigint")])
def test_a_move_since_the_snapshot_is_no_change(roomy_node, level, change):
    writer, locker = roomy_node.connect(), roomy_node.connect()
    load = f"INSERT INTO t SELECT g, 0, {WIDE} FROM generate_series"
    writer.execute(f"CREATE TABLE t (id int PRIMARY KEY, n int, body text); {load}(2, 4000, 2) g")
    # The lock passes straight to the locker, so the move cannot begin before the snapshot.
    after_a_wait(roomy_node, writer,
                 f"ALTER TABLE t ALTER body SET STORAGE EXTERNAL; {load}(1, 4000, 2) g",
                 lambda: send(locker, "BEGIN; LOCK TABLE t IN SHARE MODE"))
    assert outcome(locker) is None
    writer.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT pg_export_snapshot()")
    before = share_apart(roomy_node, "t")
    locker.execute("ROLLBACK")
    wait_until(lambda: share_apart(roomy_node, "t") > before + 0.1, "the values are copied")
    writer.execute(f"{change}; COMMIT")
    assert roomy_node.rows("SELECT count(*) FROM t WHERE length(body) = 960") == [(4000,)]


def test_a_rollback_in_the_background_is_no_change(sessions):
    migration, other = sessions
    other.execute("CREATE TABLE t AS SELECT g AS n FROM generate_series(1, 300000) g")
    other.execute("BEGIN; UPDATE t SET n = n + 1")
    migration.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    other.execute("ROLLBACK")
    migration.execute("CREATE INDEX ON t (n); COMMIT")


def test_an_insert_that_does_nothing_has_written_nothing(sessions):
    one, other = sessions
    one.execute("""CREATE TABLE parent (id int PRIMARY KEY, n int);
        INSERT INTO parent VALUES (1, 0);
        CREATE TABLE child (id serial PRIMARY KEY, k int UNIQUE, p int REFERENCES parent);
        CREATE TABLE sums (n int); INSERT INTO child (k, p) VALUES (1, 1)""")
    insert = "INSERT INTO child (k, p) VALUES ({}, 1) ON CONFLICT DO NOTHING"
    for work, meanwhile in [
            (f"SELECT n FROM parent; {insert.format(1)}", "UPDATE parent SET n = n + 1"),
            ("INSERT INTO sums SELECT count(*) FROM child", insert.format(1)),
            ("INSERT INTO sums SELECT count(*) FROM child",
             f"BEGIN; SAVEPOINT s; {insert.format(3)}; ROLLBACK TO s; COMMIT"),
            (f"{insert.format(2)}; {insert.format(2)}", "UPDATE parent SET n = n + 1"),
            ("SAVEPOINT s; SELECT FROM parent WHERE id = 1 FOR UPDATE; ROLLBACK TO s",
             "UPDATE parent SET n = n + 1")]:
        one.execute(f"{BEGIN}; {work}")
        other.execute(meanwhile)
        one.execute("SELECT 1; COMMIT")


@pytest.mark.parametrize("statement", [
    "SELECT pay()", "EXPLAIN ANALYZE UPDATE accounts SET n = n + 1 WHERE n >= 0"])
def test_a_statement_with_a_handler_or_a_plan_runs_again(standalone, sessions, statement):
    payer, other = sessions
    payer.execute("""CREATE TABLE accounts (id int PRIMARY KEY, n int);
        INSERT INTO accounts VALUES (1, 0);
        CREATE FUNCTION pay() RETURNS void LANGUAGE plpgsql AS $$BEGIN
            UPDATE accounts SET n = n + 1 WHERE id = 1;
            BEGIN PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN END; END$$""")
    after_a_wait(standalone, other, "UPDATE accounts SET n = n + 1",
                 lambda: send(payer, f"{BEGIN}; {statement}; COMMIT"))
    assert outcome(payer) is None
    assert standalone.rows("SELECT n FROM accounts") == [(2,)]


@pytest.mark.parametrize("query", ["SELECT id FROM t ORDER BY id FOR UPDATE",
                                   "UPDATE t SET n = n + 1 RETURNING id"])
def test_a_portal_outlives_an_attempt(standalone, sessions, query):
    _, other = sessions
    other.execute("CREATE TABLE t AS SELECT g AS id, 0 AS n FROM generate_series(1, 20) g")
    env, reads = standalone.environment(), []

    async def read_in_pieces():
        session = await asyncpg.connect(host=env["PGHOST"], port=env["PGPORT"], user=env["PGUSER"],
                                        password=env["PGPASSWORD"], database=env["PGDATABASE"])
        try:
            async with session.transaction(isolation="serializable"):
                return [row[0] async for row in session.cursor(query, prefetch=5)]
        finally:
            await session.close()

    with ThreadPoolExecutor() as pool:
        after_a_wait(standalone, other, "UPDATE t SET n = 1 WHERE id = 1",
                     lambda: reads.append(pool.submit(asyncio.run, read_in_pieces())))
        assert sorted(reads[0].result()) == list(range(1, 21))


JOBS = ("CREATE TABLE jobs "
        "(id int PRIMARY KEY, due int, queue int, state text, tags int[], body text)")
NEXT = "state = 'new' AND queue = 1 ORDER BY due"
FINISH = "UPDATE jobs SET state = 'done' WHERE id = {}"
DELETE = "DELETE FROM jobs WHERE id = {}"
# The table, the rows that a worker looks for, and how it ends its job.
QUEUES = {
    "a filter": (f"{JOBS}; CREATE INDEX ON jobs (due) WHERE state = 'new'", NEXT, FINISH),
    "a long filter": (JOBS, "state = 'new' AND due + 0 > 5000 ORDER BY id", FINISH),
    "INCLUDE": (f"{JOBS}; CREATE INDEX ON jobs (due) INCLUDE (state)", NEXT, FINISH),
    "GIN": (f"{JOBS}; CREATE INDEX ON jobs USING gin (tags)", "tags @> '{1}'", DELETE),
    "wide values": (f"{JOBS}; CREATE INDEX ON jobs (due); ALTER TABLE jobs ALTER body SET STORAGE "
                    "EXTERNAL", "due > 10 ORDER BY due", DELETE),
    "large values": (JOBS, "id > 50 ORDER BY id", DELETE),
    "partitions": (f"{JOBS} PARTITION BY HASH (id); CREATE INDEX ON jobs (due) WHERE state = 'new';"
                   + "".join(f"CREATE TABLE jobs{n} PARTITION OF jobs FOR VALUES WITH (MODULUS 4, "
                             f"REMAINDER {n});" for n in range(4)),
                   "state = 'new' ORDER BY due", FINISH),
}


@pytest.mark.parametrize("queue", QUEUES)
def test_workers_do_not_fail_each_other(sessions, queue):
    table, wanted, finish = QUEUES[queue]
    sessions[0].execute(table)
    sessions[0].execute("""INSERT INTO jobs SELECT g, g, (g > 10)::int, 'new', ARRAY[(g < 30)::int],
        repeat(md5(g::text), CASE WHEN g < 50 THEN 10 WHEN g < 99 THEN 200 END)
        FROM generate_series(1, 20000) g""")
    take = f"SELECT id, body FROM jobs WHERE {wanted} LIMIT 1 FOR UPDATE SKIP LOCKED"
    for order in (list, reversed) * 3:
        taken = []
        for worker in sessions:
            worker.execute(BEGIN)
            taken.append((worker, worker.execute(take).fetchone()[0]))
        assert taken[0][1] != taken[1][1]
        for worker, job in order(taken):
            worker.execute(f"{finish.format(job)}; COMMIT")


PAYMENTS = """CREATE TABLE version AS SELECT 1 AS n;
    CREATE TABLE payments (id serial, cents int) PARTITION BY HASH (id);
    CREATE TABLE even PARTITION OF payments FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE odd PARTITION OF payments FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE INDEX by_id ON payments (id);
    CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM payments"""
PAY = "INSERT INTO payments (cents) SELECT generate_series(1, 10)"
COUNT = "SELECT count(*) FROM payments"


@pytest.mark.parametrize("change, count", [
    ("CREATE INDEX ON payments (cents)", f"{COUNT} WHERE cents > 0"),
    ("ALTER TABLE payments ADD UNIQUE (id)", COUNT),
    ("REINDEX INDEX by_id", f"{COUNT} WHERE id > 0"),
    ("ALTER TABLE payments ALTER cents TYPE bigint", COUNT),
    ("ALTER TABLE payments ADD fee int; UPDATE payments SET fee = 1", f"{COUNT} WHERE fee = 1"),
    ("LOCK TABLE payments; REFRESH MATERIALIZED VIEW total", "TABLE total"),
    (f"LOCK TABLE payments; CREATE TABLE made AS {COUNT}", "TABLE made")])
def test_a_migration_changes_a_table_that_is_in_use(sessions, change, count):
    migration, other = sessions
    other.execute(PAYMENTS)
    migration.execute(f"{BEGIN}; TABLE version; COMMENT ON TABLE version IS 'migrating'")
    other.execute(PAY)
    migration.execute(f"{change}; COMMIT")
    assert other.execute(count).fetchall() == [(10,)]
    other.execute("SELECT baton_check('odd'), baton_check('even')")


@pytest.mark.parametrize("read", [COUNT, "SELECT pg_export_snapshot()",
                                  "DECLARE c CURSOR FOR SELECT 1"])
def test_a_migration_fails_if_its_snapshot_must_stay(sessions, read):
    migration, other = sessions
    other.execute(PAYMENTS)
    migration.execute(f"{BEGIN}; {read}")
    other.execute(PAY)
    with pytest.raises(SerializationFailure):
        migration.execute("CREATE INDEX ON payments (cents)")
