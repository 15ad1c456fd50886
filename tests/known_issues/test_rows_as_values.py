"""Composite values."""

import asyncio

import asyncpg
import psycopg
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
