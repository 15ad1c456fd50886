"""EXPLAIN tells a role nothing of the values that a view or a policy hides from it."""

import re

import pytest


@pytest.mark.parametrize("source", ["own_pay", "guarded"])
def test_no_count_in_a_plan_depends_on_hidden_values(standalone, source):
    standalone.psql("""
        CREATE ROLE clerk;
        CREATE TABLE pay AS SELECT n AS id, 5000 + n % 3 AS cents FROM generate_series(1, 9000) n;
        CREATE TABLE guarded AS TABLE pay;
        CREATE INDEX ON pay (cents); CREATE INDEX ON guarded (cents);
        CREATE TABLE mine (id int);
        CREATE VIEW own_pay AS SELECT id, cents FROM pay JOIN mine USING (id);
        ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON guarded USING (id < 0);
        GRANT SELECT ON own_pay, guarded TO clerk""")

    def plans(session, command, condition):
        for bound in (4000, 6000):
            lines = session.execute(f"{command} SELECT id FROM {source} WHERE {condition} {bound}")
            yield re.sub(rf"\b{bound}\b", "?", repr(lines.fetchall()))

    with standalone.connect() as session:
        assert len(set(plans(session, "EXPLAIN", "cents <="))) == 2
        session.execute("SET ROLE clerk")
        for command in ("EXPLAIN", "EXPLAIN (ANALYZE, TIMING OFF)"):
            for condition in ("cents <=", "cents + 0 <="):
                below, above = plans(session, command, condition)
                assert below == above
