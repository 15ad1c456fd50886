"""An exclusion constraint's error has PostgreSQL's fields."""

import psycopg
import pytest

RULE = "CONSTRAINT apart EXCLUDE USING gist (int4range(low, high) WITH &&)"
KEY = "(int4range(low, high))="


def error_of(standalone, sql):
    with standalone.connect() as session, pytest.raises(psycopg.errors.ExclusionViolation) as error:
        session.execute(sql)
    fields = error.value.diag
    assert (fields.schema_name, fields.table_name, fields.constraint_name) == (
        "public", "t", "apart")
    return fields.message_detail


def test_a_write_shows_both_keys_to_a_reader_only(standalone):
    standalone.psql(f"""CREATE TABLE t (low int, high int, {RULE});
        INSERT INTO t VALUES (1, 5), (7, 9); CREATE ROLE clerk; GRANT INSERT ON t TO clerk""")
    for sql, new, old in [("INSERT INTO t VALUES (2, 3)", "[2,3)", "[1,5)"),
                          ("INSERT INTO t VALUES (11, 15), (12, 13)", "[12,13)", "[11,15)"),
                          ("UPDATE t SET high = 8 WHERE low = 1", "[1,8)", "[7,9)")]:
        assert error_of(standalone, sql) == (
            f"Key {KEY}({new}) conflicts with existing key {KEY}({old}).")
    assert error_of(standalone, "SET ROLE clerk; INSERT INTO t VALUES (2, 3)") is None


def test_a_new_constraint_shows_both_keys(standalone):
    standalone.psql("CREATE TABLE t (low, high) AS VALUES (1, 5), (2, 3)")
    assert error_of(standalone, f"ALTER TABLE t ADD {RULE}") == (
        f"Key {KEY}([1,5)) conflicts with key {KEY}([2,3)).")


def test_a_key_has_its_functions_name(standalone):
    standalone.psql(f"""CREATE FUNCTION span(int, int) RETURNS int4range IMMUTABLE LANGUAGE sql
          AS 'SELECT int4range($1, $2)';
        CREATE TABLE t (low int, high int, {RULE.replace("int4range", "span")})""")
    assert error_of(standalone, "INSERT INTO t VALUES (1, 5), (2, 3)").startswith(
        "Key (span(low, high))=")
