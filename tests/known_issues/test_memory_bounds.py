"""A node stays within a tenth and 64 MB of its `memory`, and idle sessions leave others room."""

import contextlib
import re
import resource

import pytest
from expected import bug, known_issue
from psycopg.errors import OutOfMemory, ProgramLimitExceeded
from test_memory import peak_resident_mb


@pytest.fixture
def open_sessions():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        yield lambda node, count: [stack.enter_context(node.connect()) for _ in range(count)]


def assert_within_bound(node, megabytes, sessions=0):
    peak = peak_resident_mb(node.status()[0]["pid"])
    with bug():
        assert peak <= megabytes * 1.1 + 64 + sessions * 0.1


def change_setting(node, name, value):
    node.stop()
    file = node.folder / "node0.toml"
    file.write_text(re.sub(f"(?m)^{name} = .*", f"{name} = {value}", file.read_text()))
    node.start()


@known_issue("A pool's prepared statements take a node far past its memory bound")
@pytest.mark.long
def test_prepared_statements_are_counted(start_cluster, open_sessions):
    node = start_cluster(replicas=0, memory="64MB")
    node.psql(f"CREATE TABLE t (id int PRIMARY KEY {''.join(f', c{n} int' for n in range(20))})")
    change_setting(node, "workers", 8)
    with contextlib.suppress(OutOfMemory):
        for session in open_sessions(node, 60):
            session.prepare_threshold, session.prepared_max = 0, 500
            for n in range(500):
                session.execute(f"""
                    SELECT a.c1, sum(c.c2) AS total_{n} FROM t a JOIN t b ON b.id = a.c3
                    JOIN t c ON c.id = b.c4 WHERE a.id = %s GROUP BY 1 ORDER BY 2 LIMIT 9""", [1])
    assert_within_bound(node, 64, 60)


@known_issue("Savepoints and their settings take a node past its memory bound")
def test_savepoints_are_counted(start_cluster):
    node = start_cluster(replicas=0, memory="64MB")
    with node.connect() as session, contextlib.suppress(OutOfMemory, ProgramLimitExceeded):
        session.execute(f"BEGIN; SET LOCAL app.claims = '{'x' * 8000}'")
        for _ in range(300):
            session.execute(";".join(f"SAVEPOINT s; SET LOCAL app.line = {n}" for n in range(100)))
    assert_within_bound(node, 64)


@known_issue("Channels, portals and statements' names take a node past its memory bound")
def test_channels_are_counted(start_cluster, open_sessions):
    node = start_cluster(replicas=0, memory="64MB")
    with contextlib.suppress(OutOfMemory, ProgramLimitExceeded):
        for number, session in enumerate(open_sessions(node, 200)):
            for batch in range(20):
                session.execute(";".join(f"LISTEN customer_{number}_order_{batch}_{n}"
                                         for n in range(200)))
    assert_within_bound(node, 64, 200)


@known_issue("Hundreds of idle `WITH HOLD` cursors make other statements fail with 53200")
def test_idle_held_cursors_leave_room(start_cluster, open_sessions):
    node = start_cluster(replicas=0, memory="64MB")
    node.psql("CREATE TABLE t AS SELECT generate_series(1, 700) AS id, repeat('x', 100) AS v")
    sessions = open_sessions(node, 800)
    with bug(OutOfMemory):
        for session in sessions:
            session.execute("DECLARE c CURSOR WITH HOLD FOR TABLE t")
        sessions[0].execute("UPDATE t SET v = v WHERE id <= 200")


@known_issue("Hundreds of idle cursors over small sorts get 53200")
def test_idle_cursors_over_sorts_leave_room(start_cluster, open_sessions):
    node = start_cluster(replicas=0, memory="512MB")
    node.psql("CREATE TABLE t AS SELECT n, repeat(md5(n::text), 9) FROM generate_series(1, 9000) n")
    sessions = open_sessions(node, 800)
    with bug(OutOfMemory):
        for session in sessions:
            session.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM t ORDER BY 2; FETCH c")


@known_issue("Dozens of busy workers take a node of under 96 MB past its memory bound")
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


@known_issue("A node that starts with much less `memory` loads all its old queued changes")
@pytest.mark.long
def test_a_start_with_less_memory_keeps_to_it(start_cluster):
    node = start_cluster(replicas=0, memory="2GB")
    node.psql("""CREATE TABLE t (id int PRIMARY KEY, a bigint, b bigint);
                 INSERT INTO t SELECT generate_series(1, 25000000), 0, 0; CHECKPOINT""")
    for turn in range(7):
        node.psql(f"""UPDATE t SET a = random() * 1e18, b = random() * 1e18 WHERE id % 45 = {turn};
                      CHECKPOINT""")
    change_setting(node, "memory", "'48MB'")
    assert_within_bound(node, 48)
