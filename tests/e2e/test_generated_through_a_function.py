"""The upgrade looks for what was corrected in the bodies that a definition calls, too."""

import pytest


def upgraded(start_cluster, build, sql):
    node = start_cluster(replicas=0, program="baton-0.4.0")
    node.psql(sql)
    before = node.rows("SELECT derived FROM t WHERE v IS NOT NULL")
    node.stop()
    node.program = build / "baton"
    node.start()
    return node, before


@pytest.mark.parametrize("kind, body, value", [
    ("text", r"v ~* '\x17f'", "'s'"), ("price", "v = ROW(0, 'EUR')", "'(0,EUR)'")],
    ids=["pattern", "composite"])
def test_all_that_it_derived_is_mended(start_cluster, build, kind, body, value):
    node, before = upgraded(start_cluster, build, f"""CREATE TYPE price AS (n numeric, unit text);
        CREATE FUNCTION f(v {kind}) RETURNS bool IMMUTABLE STRICT LANGUAGE sql AS $$SELECT {body}$$;
        CREATE TABLE t (v {kind}, derived bool GENERATED ALWAYS AS (f(v)) STORED);
        CREATE TABLE indexed AS SELECT NULL::{kind} AS v FROM generate_series(1, 3000);
        CREATE INDEX ON indexed (f(v));
        CREATE TABLE parted (v {kind}) PARTITION BY LIST (f(v));
        CREATE TABLE yes PARTITION OF parted FOR VALUES IN (true);
        CREATE TABLE no PARTITION OF parted FOR VALUES IN (false);
        INSERT INTO t VALUES ({value}); INSERT INTO indexed VALUES ({value});
        INSERT INTO parted VALUES ({value})""")
    now = node.rows("SELECT f(v) FROM t")
    assert now != before
    for table, key in ("t", "derived"), ("indexed", "f(v)"), ("parted", "f(v)"):
        assert node.rows(f"SELECT count(*) FROM {table} WHERE {key} = {now[0][0]}") == [(1,)], table


def test_other_functions_values_are_kept(start_cluster, build):
    node, before = upgraded(start_cluster, build, """SET TimeZone = 'Asia/Tokyo';
        CREATE FUNCTION f(v timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT v::date';
        CREATE TABLE t (v timestamptz, derived date GENERATED ALWAYS AS (f(v)) STORED);
        INSERT INTO t VALUES ('2020-01-01 01:00')""")
    assert node.rows("SELECT derived FROM t") == before != node.rows("SELECT f(v) FROM t")
