"""Where rows and their types are not held to PostgreSQL's rules."""

import struct

import pytest
from expected import bug, known_issue
from psycopg.errors import CannotCoerce, DatatypeMismatch, GroupingError


@known_issue("A cast between unrelated row types succeeds, where PostgreSQL gives 42846")
def test_unrelated_row_types_have_no_cast(standalone):
    standalone.psql("""CREATE TYPE price AS (cents int); CREATE TYPE weight AS (grams int);
        CREATE TABLE t AS SELECT ROW(1)::price AS p""")
    with bug(pytest.fail.Exception), pytest.raises(CannotCoerce):
        standalone.rows("SELECT p::weight FROM t")


@known_issue("A hash join or grouping of anonymous records with unlike fields does not get 42804")
@pytest.mark.parametrize("query", [
    "SELECT count(*) FROM numbers JOIN texts USING (r)",
    "SELECT count(*) FROM (TABLE numbers UNION ALL TABLE texts) mixed GROUP BY r"],
    ids=["join", "grouping"])
def test_unlike_records_are_not_compared(standalone, query):
    standalone.psql("""CREATE TABLE t AS SELECT generate_series(1, 3) AS n;
        CREATE FUNCTION wrap(anyelement) RETURNS record LANGUAGE plpgsql
          AS 'BEGIN RETURN ROW($1); END'""")
    with bug(pytest.fail.Exception), pytest.raises(DatatypeMismatch):
        standalone.rows(f"""WITH numbers AS MATERIALIZED (SELECT wrap(n) AS r FROM t),
            texts AS MATERIALIZED (SELECT wrap(n::text) AS r FROM t) {query}""")


@known_issue("Binary `COPY TO` names the base type of a composite's field, and not its domain")
def test_binary_copy_names_a_fields_domain(standalone):
    standalone.psql("""CREATE DOMAIN cents AS int; CREATE TYPE price AS (amount cents);
        CREATE TABLE t (p price); INSERT INTO t VALUES (ROW(7))""")
    with (standalone.connect() as session,
          session.cursor().copy("COPY t TO STDOUT (FORMAT binary)") as copy):
        data = b"".join(copy)
    ending = struct.Struct("!Iiih")
    field_type, length, value, trailer = ending.unpack(data[-ending.size:])
    assert (length, value, trailer) == (4, 7, -1)
    with bug():
        assert standalone.rows(f"SELECT {field_type}::regtype::text") == [("cents",)]


@known_issue("A plain table's `tableoid` is accepted beside an aggregate without `GROUP BY`, where "
             "PostgreSQL gives 42803")
def test_tableoid_must_be_grouped(standalone):
    standalone.psql("CREATE TABLE t AS SELECT 1 AS n")
    with bug(pytest.fail.Exception), pytest.raises(GroupingError):
        standalone.rows("SELECT tableoid, count(*) FROM t")
