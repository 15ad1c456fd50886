"""An EXISTS that is no join does not read its table again for each outer row."""

import re

import pytest


@pytest.mark.parametrize("match", ["a.id AND abs(amount) > 10", "a.id + 1 AND abs(amount) > 10",
                                   "a.id AND amount IN (SELECT id FROM a)"])
def test_an_exists_whose_condition_can_fail_reads_its_table_once(standalone, match):
    standalone.psql("""CREATE TABLE a AS SELECT n AS id FROM generate_series(1, 3000) n;
        CREATE TABLE b AS SELECT 2 * id AS a, id::numeric AS amount FROM a; ANALYZE""")
    plan = standalone.psql(f"""EXPLAIN ANALYZE SELECT count(*) FROM a
        WHERE id = 1 OR EXISTS (SELECT FROM b WHERE b.a = {match})""")
    assert max(map(int, re.findall(r"loops=(\d+)", plan))) < 100, plan


def test_it_reads_its_table_once_though_the_keys_outgrow_memory(standalone):
    standalone.psql("""CREATE TABLE a AS SELECT generate_series(1, 300000) AS id;
        CREATE TABLE b AS SELECT 2 * id AS a, '1' AS amount FROM a; ANALYZE""")
    query = """SELECT count(*) FROM a WHERE id <= 1000 AND (
        id = 1 OR EXISTS (SELECT FROM b WHERE b.a = a.id AND amount::int > 0))"""
    assert standalone.rows(query) == [(501,)]
    plan = standalone.psql(f"EXPLAIN ANALYZE {query}")
    assert max(map(int, re.findall(r"loops=(\d+)", plan))) < 500, plan
