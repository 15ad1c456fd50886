"""An EXISTS that is no join does not read its table again for each outer row."""

import re


def test_an_exists_whose_condition_can_fail_reads_its_table_once(standalone):
    standalone.psql("""CREATE TABLE a AS SELECT n AS id FROM generate_series(1, 3000) n;
        CREATE TABLE b AS SELECT 2 * id AS a, id::numeric AS amount FROM a; ANALYZE""")
    plan = standalone.psql("""EXPLAIN ANALYZE SELECT count(*) FROM a
        WHERE id = 1 OR EXISTS (SELECT FROM b WHERE b.a = a.id AND abs(amount) > 10)""")
    assert max(map(int, re.findall(r"loops=(\d+)", plan))) < 100, plan
