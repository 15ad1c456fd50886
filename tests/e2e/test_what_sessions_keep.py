"""A node stays within a tenth and 64 MB of its `memory`, and idle sessions leave others room."""

import contextlib
import re
import resource

import pytest
from psycopg.errors import OutOfMemory, ProgramLimitExceeded
from test_memory import peak_resident_mb


@pytest.fixture
def open_sessions():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        yield lambda node, count: [stack.enter_context(node.connect()) for _ in range(count)]


def assert_within_bound(node, megabytes, sessions=0):
    peak = peak_resident_mb(node.status()[0]["pid"])
    assert peak <= megabytes * 1.1 + 64 + sessions * 0.1


def change_setting(node, name, value):
    node.stop()
    file = node.folder / "node0.toml"
    file.write_text(re.sub(f"(?m)^{name} = .*", f"{name} = {value}", file.read_text()))
    node.start()


def prepare_reports(session, count):
    session.prepare_threshold, session.prepared_max = 0, count + 10
    for n in range(count):
        assert session.execute(f"""
            SELECT a.c1, sum(c.c2) + {n} AS total_{n} FROM t a JOIN t b ON b.id = a.c3
            JOIN t c ON c.id = b.c4 WHERE a.id = %s GROUP BY 1 ORDER BY 2 LIMIT 9
            """, [1]).fetchall() == [(1, n + 1)]


@pytest.fixture
def small_node(start_cluster):
    node = start_cluster(replicas=0, memory="64MB")
    columns = "".join(f", c{n} int DEFAULT 1" for n in range(20))
    node.psql(f"CREATE TABLE t (id int PRIMARY KEY {columns}); INSERT INTO t VALUES (1)")
    return node


def test_a_pools_prepared_statements_fit_and_run_again(small_node, open_sessions):
    pool = open_sessions(small_node, 16)
    for session in [*pool, pool[0], pool[-1]]:
        prepare_reports(session, 500)
    assert_within_bound(small_node, 64, len(pool))


def test_a_statement_that_lost_its_plan_keeps_its_types(small_node, open_sessions):
    small_node.psql("CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TYPE e AS ENUM ('a')")
    session, *pool = open_sessions(small_node, 9)
    for other in pool:
        prepare_reports(other, 500)
    wire = session.pgconn
    wire.prepare(b"s", b"SELECT c1, $1::positive FROM t")
    wire.prepare(b"e", b"SELECT $1::e")
    session.execute("PREPARE p (int) AS SELECT c2 + $1 FROM t")
    assert wire.describe_prepared(b"s").nfields == 2
    assert wire.exec_prepared(b"s", [b"7"]).get_value(0, 1) == b"7"
    assert b"positive_check" in wire.exec_prepared(b"s", [b"0"]).error_message
    assert session.execute("EXECUTE s (8)").fetchall() == [(1, 8)]
    assert session.execute("EXECUTE p (8)").fetchall() == [(9,)]
    session.execute("ALTER TABLE t ALTER c1 TYPE text; DROP TYPE e")
    assert b"must not change result type" in wire.exec_prepared(b"s", [b"7"]).error_message
    assert wire.describe_prepared(b"e").nparams == 1
    assert b"does not exist" in wire.exec_prepared(b"e", [None]).error_message


def test_a_hoard_of_names_is_refused_and_others_go_on(small_node, open_sessions):
    hoarder, other = open_sessions(small_node, 2)
    errors = {hoarder.pgconn.prepare(b"%d" % n + b"n" * 500_000, b"SELECT 1").error_field(ord("C"))
              for n in range(400)}
    assert_within_bound(small_node, 64)
    assert errors == {None, b"53200"}
    other.execute("""PREPARE p AS TABLE t; LISTEN c; BEGIN; SAVEPOINT s;
                     DECLARE c CURSOR FOR TABLE t; FETCH c; UPDATE t SET c1 = 2; COMMIT""")
    hoarder.execute("DEALLOCATE ALL")
    assert not hoarder.pgconn.prepare(b"n" * 500_000, b"SELECT 1").error_message


def test_the_parameters_of_cursors_are_counted(small_node, open_sessions):
    with contextlib.suppress(OutOfMemory):
        for session in open_sessions(small_node, 200):
            session.execute("BEGIN")
            for n in range(15):
                session.execute(f"DECLARE c{n} CURSOR FOR SELECT length(%s)", ["x" * 60_000])
    assert_within_bound(small_node, 64, 200)


def test_ended_settings_take_no_room(standalone):
    with standalone.connect() as session:
        session.execute("SET app.user_id = 7")
        for number in range(1100):
            session.execute(f"SELECT set_config('app.busy_{number}', 'yes', true)")
        session.execute("SET lock_timeout = '1s'")
        assert session.execute("SHOW app.user_id").fetchall() == [("7",)]


def test_savepoints_are_counted(start_cluster):
    node = start_cluster(replicas=0, memory="64MB")
    with node.connect() as session, contextlib.suppress(OutOfMemory, ProgramLimitExceeded):
        session.execute(f"BEGIN; SET LOCAL app.claims = '{'x' * 8000}'")
        for _ in range(300):
            session.execute(";".join(f"SAVEPOINT s; SET LOCAL app.line = {n}" for n in range(100)))
    assert_within_bound(node, 64)


def test_channels_are_counted(start_cluster, open_sessions):
    node = start_cluster(replicas=0, memory="64MB")
    with contextlib.suppress(OutOfMemory, ProgramLimitExceeded):
        for number, session in enumerate(open_sessions(node, 200)):
            for batch in range(20):
                session.execute(";".join(f"LISTEN customer_{number}_order_{batch}_{n}"
                                         for n in range(200)))
    assert_within_bound(node, 64, 200)


def test_idle_held_cursors_leave_room(start_cluster, open_sessions):
    node = start_cluster(replicas=0, memory="64MB")
    node.psql("CREATE TABLE t AS SELECT generate_series(1, 700) AS id, repeat('x', 100) AS v")
    sessions = open_sessions(node, 800)
    for session in sessions:
        session.execute("DECLARE c CURSOR WITH HOLD FOR TABLE t")
    sessions[0].execute("UPDATE t SET v = v WHERE id <= 200")
    assert [row[0] for row in sessions[-1].execute("FETCH ALL c")] == list(range(1, 701))


def test_idle_cursors_over_sorts_leave_room(start_cluster, open_sessions):
    node = start_cluster(replicas=0, memory="64MB")
    node.psql("CREATE TABLE t AS SELECT n, repeat(md5(n::text), 9) FROM generate_series(1, 2000) n")
    sessions = open_sessions(node, 400)
    for session in sessions:
        session.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM t ORDER BY 2; FETCH c")
    rest = node.rows("SELECT * FROM t ORDER BY 2 OFFSET 1")
    for session in sessions[0], sessions[-1]:
        assert session.execute("FETCH ALL c").fetchall() == rest


@pytest.mark.parametrize("query", ["SELECT v, count(*) FROM t GROUP BY v",
                                   "SELECT * FROM t a JOIN t b USING (v)"])
def test_idle_cursors_over_hashes_leave_room(start_cluster, open_sessions, query):
    node = start_cluster(replicas=0, memory="64MB")
    node.psql("""CREATE TABLE t AS SELECT n, repeat(md5(n::text), 3) AS v
                 FROM generate_series(1, 9000) n""")
    other, *sessions = open_sessions(node, 200)
    with pytest.raises(OutOfMemory, match="between their statements"):
        for session in sessions:
            session.execute(f"""SET statement_timeout = '60s';
                                BEGIN; DECLARE c CURSOR FOR {query}; FETCH c""")
    assert other.execute("SELECT count(DISTINCT v) FROM t").fetchall() == [(9000,)]
    assert len(sessions[0].execute("FETCH ALL c").fetchall()) == 8999


@pytest.mark.parametrize("each", [5, 30])
def test_leaked_cursors_are_refused_before_others_writes(start_cluster, open_sessions, each):
    node = start_cluster(replicas=0, memory="64MB")
    node.psql("CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, 20000) n")
    other, *sessions = open_sessions(node, 3000 // each)
    with pytest.raises(OutOfMemory):
        for session in sessions:
            for n in range(each):
                session.execute(f"""DECLARE c{n} SCROLL CURSOR WITH HOLD
                                    FOR SELECT * FROM t WHERE n < 300""")
    other.execute("UPDATE t SET md5 = 'a' WHERE n = 1")
    assert other.execute("SELECT count(DISTINCT md5) FROM t").fetchall() == [(20000,)]


@pytest.mark.long
def test_each_workers_memory_is_counted(start_cluster, open_sessions):
    node = start_cluster(replicas=0, memory="64MB")
    node.psql("""CREATE TABLE t (id int PRIMARY KEY, note text);
                 INSERT INTO t SELECT n, repeat(md5(n::text), 5)
                 FROM generate_series(1, 200000) n""")
    change_setting(node, "workers", 200)
    with contextlib.suppress(OutOfMemory):
        for session in open_sessions(node, 200):
            session.execute("""SELECT count(*) FROM t a JOIN t b USING (note)
                               WHERE a.id < 20000 AND b.id < 20000""")
    assert_within_bound(node, 64, 200)
