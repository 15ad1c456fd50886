"""Statements that differ only in their literals share a plan, and must mean what they say."""

import random

import psycopg
import pytest

WARM = 8  # Runs after which a pattern has its plan, even if some of its literals are fixed.
SCHEMA = """
    CREATE TYPE mood AS ENUM ('1', 'x');
    CREATE TABLE t (id int PRIMARY KEY, n numeric(6, 2), s varchar(3), d date, m mood, z int);
    INSERT INTO t SELECT i, i, i % 5, '2020-01-01', 'x', 0 FROM generate_series(-5, 2000) i"""
STATEMENTS = [
    "SELECT {}, {}", "SELECT ({}), pg_typeof({})", "SELECT {}::text, (- {}), 7 -{}",
    "SELECT 'a'||{}, 5 %{}", "SELECT date {}, interval {} day", "SELECT {}\n{}",
    "SELECT s, n + {} FROM t WHERE id = {}", "SELECT id FROM t WHERE id IN ({}, {}) ORDER BY 1",
    "SELECT id, -id FROM t WHERE id BETWEEN {} AND {} ORDER BY {} LIMIT {}",
    "SELECT id % {}, count(*) FROM t WHERE id IN (1, 2, 3) GROUP BY id % {} ORDER BY 1",
    "SELECT id FROM t WHERE id = {} AND (id / z > 0 OR {} = {})",
    "SELECT id FROM t WHERE id = {} AND m = {} AND s LIKE {}",
    "SELECT id /* {} */, \"id\" FROM t WHERE id={} -- {}",
    "UPDATE t SET n = {}, s = {}, d = {} WHERE id = {} RETURNING *",
    "INSERT INTO t (id, s) VALUES ({}, {}) ON CONFLICT (id) DO UPDATE SET z = {} RETURNING *",
    "SAVEPOINT a; DELETE FROM t WHERE id = {}; SELECT count(*) FROM t WHERE id = {}; RELEASE a",
]
KINDS = [["1", "2", "2", "0", "-1", "-2", "2147483647", "-2147483648"],
         ["2147483648", "-9223372036854775808"], ["1.0", "2.50", "-0.5", "9223372036854775808"],
         ["'1'", "'1'", "'x'", "''", "'it''s'", "'2020-02-03'", "'2020-02-30'", r"';\--'"]]


def outcome(session, text):
    try:
        cursor = session.execute(text, prepare=False)
    except psycopg.Error as error:
        return error.sqlstate, error.diag.message_primary, error.diag.statement_position
    results = []
    while True:
        columns = [(each.name, each.type_code) for each in cursor.description or []]
        results.append((cursor.statusmessage, columns, cursor.fetchall() if columns else None))
        if not cursor.nextset():
            return results


def rows(session, text):
    return [outcome(session, text) for _ in range(WARM)][-1][-1][2]


@pytest.fixture
def session(standalone):
    with standalone.connect() as connection:
        connection.execute(SCHEMA)
        yield connection


def test_a_shared_plan_gives_the_rows_and_errors_of_a_fresh_one(session):
    def undone(text):
        session.execute("BEGIN", prepare=False)
        result = outcome(session, text)
        session.execute("ROLLBACK", prepare=False)
        return result

    chance = random.Random(1)
    answered = 0
    for statement in STATEMENTS * 6:
        kinds = chance.choices(KINDS, [6, 1, 1, 3], k=statement.count("{}"))
        for run in range(2 * WARM):
            text = statement.format(*(chance.choice(kind[:1] if run < WARM else kind)
                                      for kind in kinds))
            fresh = undone(f"{text}\n/* {chance.random()} */")
            assert undone(text) == fresh, text
            answered += isinstance(fresh, list)
    assert answered > 500


def test_a_shared_plan_follows_the_schema_the_path_the_settings_and_the_role(session):
    query = "SELECT s FROM t WHERE id = '3' AND d = '2020-01-01'"
    assert rows(session, query) == [("3",)]
    session.execute("CREATE SCHEMA other; SET search_path = other;"
                    "CREATE TABLE t (id text PRIMARY KEY, s int, d text);"
                    "INSERT INTO t VALUES ('3', 7, '2020-01-01')")
    assert outcome(session, query)[0][2] == [(7,)]
    assert rows(session, query) == [(7,)]
    session.execute("ALTER TABLE t ALTER d TYPE int USING 0")
    assert outcome(session, query) == outcome(session, query + " -- fresh")
    assert outcome(session, query)[0] == "22P02"

    assert rows(session, "SELECT extract(month FROM '01/02/2020'::date)") == [(1,)]
    session.execute("SET DateStyle = 'ISO, DMY'; RESET search_path")
    assert outcome(session, "SELECT extract(month FROM '01/02/2020'::date)")[0][2] == [(2,)]

    change = "UPDATE t SET z = 1 WHERE id = 1 RETURNING z"
    assert rows(session, query) and rows(session, change)
    session.execute("CREATE ROLE stranger; SET ROLE stranger")
    assert outcome(session, query)[0] == outcome(session, change)[0] == "42501"


def test_a_text_is_refused_whole_though_its_first_statement_is_known(session):
    change = "UPDATE t SET z = z + 1 WHERE id = 1 RETURNING z"
    assert rows(session, change) == [(WARM,)]
    for rest in ("; /* open", "; 'open", "; SELEC 1"):
        assert outcome(session, change + rest)[0] == "42601"
    assert rows(session, "SELECT z FROM t WHERE id = 1") == [(WARM,)]
    assert rows(session, "SELECT calls FROM pg_stat_statements WHERE query LIKE 'UPDATE%'") == [
        (WARM,)]
