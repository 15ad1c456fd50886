"""Statements that are modest by themselves wait for room and succeed when a crowd sends them."""

import resource

import pytest
from test_memory_limit import BUDGET_MB, at_once
from workers import restart_with_workers

ENTRY = "INSERT INTO entry (account, cents, memo) VALUES (1, 100, 'fee');"
PARTITIONED = """
    CREATE TABLE account (id int PRIMARY KEY, balance int) PARTITION BY RANGE (id);
    DO $$ BEGIN FOR n IN 0..{} - 1 LOOP EXECUTE format(
        'CREATE TABLE account%s PARTITION OF account FOR VALUES FROM (%s) TO (%s)', n, n, n + 1);
    END LOOP; END $$;
    INSERT INTO account VALUES (7, 70)"""


@pytest.fixture
def node(start_cluster):
    """With a full cache."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    node = start_cluster(replicas=0, memory=f"{BUDGET_MB}MB")
    restart_with_workers(node, 4)
    node.psql("CREATE TABLE filler AS SELECT repeat('x', 1000) "
              f"FROM generate_series(1, {BUDGET_MB}000)")
    return node


@pytest.mark.parametrize("sessions, batch, rows", [
    (600, "SELECT 1;" * 1000, 0),
    (1500, "SELECT 1;" * 440, 0),
    (1000, "SELECT 1; BEGIN;" + ENTRY * 200 + "COMMIT", 200),
    (1000, f"SELECT 1; DO $$ BEGIN {ENTRY * 200} END $$", 200),
], ids=["selects", "known_selects", "inserts", "block"])
def test_batches(node, sessions, batch, rows):
    node.psql("CREATE TABLE entry (id bigserial PRIMARY KEY, account int, cents int, memo text)")
    assert at_once(node, sessions, batch) == {1: sessions}
    assert node.rows("SELECT count(*) FROM entry") == [(sessions * rows,)]


def test_lookups_among_many_partitions(node):
    node.psql(PARTITIONED.format(2000))
    assert at_once(node, 400, "SELECT balance FROM account WHERE id = %s", [7]) == {70: 400}


def test_updates_among_many_partitions(node):
    node.psql(PARTITIONED.format(1000))
    update = "UPDATE account SET balance = balance + 1 WHERE id = %s RETURNING id"
    assert at_once(node, 1000, update, [7]) == {7: 1000}
    assert node.rows("SELECT balance FROM account") == [(1070,)]


def test_deep_queries_that_hold_their_stacks(node):
    depth = 100
    chain = "".join(f", c{n} AS MATERIALIZED (TABLE c{n - 1})" for n in range(1, depth))
    query = f"WITH c0 AS (SELECT 1, pg_sleep(0.15)){chain} TABLE c{depth - 1}"
    outcomes = at_once(node, 1000, query)
    assert outcomes.keys() <= {1, "53200"}  # Sleepers lose their turns, so waiters can pile up.
    assert outcomes[1] > outcomes["53200"]
