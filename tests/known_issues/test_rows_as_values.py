"""Composite values."""

import asyncio
import time

import asyncpg
import psycopg
import pytest
from expected import bug, known_issue


@known_issue("asyncpg cannot send a composite that has a field of a composite type or a domain")
def test_asyncpg_sends_a_nested_composite(standalone):
    standalone.psql("CREATE TYPE place AS (zip int); CREATE TYPE party AS (home place)")
    env = standalone.environment()

    async def send():
        session = await asyncpg.connect(host=env["PGHOST"], port=env["PGPORT"], user=env["PGUSER"],
                                        password=env["PGPASSWORD"], database=env["PGDATABASE"])
        try:
            with bug(asyncpg.DataError):
                assert await session.fetchval("SELECT (($1::party).home).zip", ((150,),)) == 150
        finally:
            await session.close()

    asyncio.run(send())


@known_issue("A polymorphic aggregate refuses an outer join's NULL in a NOT NULL domain")
def test_an_aggregate_takes_an_outer_joins_null(standalone):
    standalone.psql("""CREATE DOMAIN required AS int NOT NULL; CREATE TABLE t (n required);
        CREATE FUNCTION step(anyarray, anyelement) RETURNS anyarray LANGUAGE sql
          AS 'SELECT array_append($1, $2)';
        CREATE AGGREGATE gather(anyelement) (SFUNC = step, STYPE = anyarray, INITCOND = '{}')""")
    with bug(psycopg.errors.NotNullViolation):
        standalone.rows("SELECT gather(n) FROM (SELECT 1) one LEFT JOIN t ON false")


def change_program(cluster, program):
    cluster.stop()
    cluster.program = program
    cluster.start()


@known_issue("After going back to 0.4.0, an index on a polymorphic function of a domain with a "
             "length or scale is stale until REINDEX")
def test_going_back_with_a_polymorphic_index(start_cluster, build):
    lookup = "SELECT id FROM t WHERE third(x) = third(1::cash)"
    cluster = start_cluster(program="baton-previous")
    cluster.psql("""CREATE DOMAIN cash AS numeric(8, 2);
        CREATE FUNCTION third(anyelement) RETURNS anyelement IMMUTABLE LANGUAGE sql
          AS 'SELECT $1 / 3';
        CREATE TABLE t (id int, x cash); CREATE INDEX ON t (third(x));
        INSERT INTO t SELECT i, i FROM generate_series(1, 3000) i""")
    for program in "baton", "baton-previous":
        deadline = time.monotonic() + 120
        while cluster.rows(lookup) != [(1,)]:  # A new primary rebuilds it in the background.
            assert time.monotonic() < deadline
            time.sleep(0.1)
        change_program(cluster, build / program)
    found = cluster.rows(lookup)
    cluster.psql("REINDEX TABLE t")
    assert cluster.rows(lookup) == [(1,)]
    with bug():
        assert found == [(1,)]


@known_issue("After going back to 0.4.0, a newer view of a function's composite column fails, and "
             "so does a call of a function newly overloaded on a domain")
@pytest.mark.parametrize("sql, query", [
    ("""CREATE TYPE price AS (amount int, currency text);
        CREATE FUNCTION f() RETURNS TABLE (p price, n int) LANGUAGE sql AS 'SELECT NULL::price, 2';
        CREATE VIEW v AS SELECT * FROM f()""", "TABLE v"),
    ("""CREATE DOMAIN cents AS int; CREATE FUNCTION f(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION f(cents) RETURNS int LANGUAGE sql AS 'SELECT 2'""", "SELECT f(1)")],
    ids=["view", "overload"])
def test_going_back_with_newer_definitions(start_cluster, build, sql, query):
    cluster = start_cluster(program="baton-previous")
    change_program(cluster, build / "baton")
    cluster.psql(f"{sql}; {query}")
    change_program(cluster, build / "baton-previous")
    with bug(psycopg.ProgrammingError):
        cluster.rows(query)


@known_issue("A row variable cannot be read after an exception block has undone a change to its "
             "table's columns")
def test_a_row_variable_outlives_an_undone_change(standalone):
    standalone.psql("CREATE TABLE t AS SELECT 1 AS a, 2 AS b, 3 AS c")
    with standalone.connect() as session, bug(psycopg.errors.SerializationFailure):
        session.execute("""DO $$DECLARE r t; BEGIN SELECT * INTO r FROM t;
            BEGIN ALTER TABLE t DROP b; PERFORM r.c; RAISE 'undo';
            EXCEPTION WHEN raise_exception THEN END;
            ASSERT r::text = '(1,2,3)'; END$$""")


@known_issue("A polymorphic SQL function checks a literal against another argument's domain, even "
             "if it does not use the literal")
def test_an_unused_literal_is_not_checked(standalone):
    standalone.psql("""CREATE DOMAIN filled AS text CHECK (VALUE <> '');
        CREATE TABLE t AS SELECT 'a'::filled AS a;
        CREATE FUNCTION nvl(anyelement, anyelement) RETURNS anyelement IMMUTABLE LANGUAGE sql
          AS 'SELECT coalesce($1, $2)'""")
    with bug(psycopg.errors.CheckViolation):
        standalone.rows("SELECT nvl(a, '') FROM t")
