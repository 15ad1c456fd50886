"""More keys wait for a constraint's check or action than the node has memory for."""

import psycopg
import pytest

ROWS = 40_000  # Their keys are 40 MB.
KEYS = f"(SELECT g, lpad(g::text, 1000, '0') AS key FROM generate_series(1, {ROWS}) g) keys"


@pytest.fixture
def session(start_cluster):
    with start_cluster(replicas=0, memory="32MB").connect() as connection:
        connection.execute("CREATE TABLE parent (key text PRIMARY KEY)")
        yield connection


def count(session, query):
    return session.execute(f"SELECT count(*) FROM {query}").fetchone()[0]


def test_every_parent_of_a_large_change_reaches_its_children(session):
    session.execute(f"""
        CREATE TABLE child (g int, key text REFERENCES parent ON UPDATE CASCADE, UNIQUE (g, key));
        INSERT INTO parent SELECT key FROM {KEYS};
        INSERT INTO child SELECT g, key FROM {KEYS} WHERE g % 100 = 0""")
    session.execute("UPDATE parent SET key = key || 'x'")
    assert count(session, "child WHERE key = lpad(g::text, 1000, '0') || 'x'") == ROWS // 100

    session.execute(f"DELETE FROM child WHERE g < {ROWS}")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        session.execute("DELETE FROM parent")
    session.execute("DELETE FROM child")
    assert session.execute("DELETE FROM parent").rowcount == ROWS


def test_children_can_be_loaded_before_their_parents(session):
    session.execute(f"""
        CREATE TABLE child (key text REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
        BEGIN;
        INSERT INTO child SELECT key FROM {KEYS};
        SAVEPOINT loaded;
        INSERT INTO child SELECT key || 'undone' FROM {KEYS} WHERE g <= 3000;
        ROLLBACK TO loaded;
        INSERT INTO parent SELECT key FROM {KEYS} WHERE g <> {ROWS // 2};
        SAVEPOINT one_short""")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        session.execute("SET CONSTRAINTS ALL IMMEDIATE")
    session.execute(f"""
        ROLLBACK TO one_short;
        INSERT INTO parent SELECT key FROM {KEYS} WHERE g = {ROWS // 2};
        COMMIT""")
    assert count(session, "child") == ROWS


def test_children_without_an_index_move_in_their_parents_order(session):
    session.execute("""
        CREATE TABLE floor (number int PRIMARY KEY);
        CREATE TABLE room (name text PRIMARY KEY, door int,
            floor int REFERENCES floor ON UPDATE CASCADE, UNIQUE (door, floor));
        INSERT INTO floor SELECT generate_series(1, 8);
        INSERT INTO room SELECT rpad(md5(door || ' ' || number), 1000, '.'), door, number
            FROM floor, generate_series(1, 1000) door""")
    session.execute("UPDATE floor SET number = number - 1")
    assert count(session, "room WHERE name LIKE md5(door || ' ' || floor + 1) || '%'") == 8000
