"""Deep stacks and streamed rows count towards a node's `memory`, however many have them at once."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import test_memory_limit
from consumer import Consumer
from test_memory_limit import OUT_OF_MEMORY, assert_within_limit, at_once
from test_slots import take

node = test_memory_limit.node


def test_sessions_that_wait_deep_in_a_recursion(node):
    node.psql("""CREATE FUNCTION deep(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        IF n = 0 THEN PERFORM pg_sleep(3); RETURN 0; END IF;
        RETURN deep(n - 1) + 1; END $$""")
    outcomes = at_once(node, 400, "SELECT deep(200)")
    assert set(outcomes) - {OUT_OF_MEMORY} == {200}


def test_consumers_take_turns_at_a_large_row(node):
    slots = [f"s{number}" for number in range(30)]
    node.psql("CREATE PUBLICATION p FOR TABLE large;" + "".join(
        f"SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput');" for slot in slots))
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(slots)) as pool:
        consumers = {
            slot: stack.enter_context(Consumer(node.cluster(), node.address()).start(slot, "p"))
            for slot in slots}
        node.psql("INSERT INTO large SELECT 2, repeat('y', 8000000)")
        assert list(map(len, pool.map(take, consumers.values()))) == [1] * len(slots)
    assert_within_limit(node, len(slots))


def test_a_stalled_consumer_holds_up_another_only_once(start_cluster):
    """At 10 s for each row, the stalled one's minute of silence would be over first."""
    node = start_cluster(replicas=0, memory="256MB")
    node.psql("""CREATE TABLE t (v text); CREATE PUBLICATION p FOR TABLE t;
        SELECT pg_create_logical_replication_slot('stalled', 'pgoutput');
        SELECT pg_create_logical_replication_slot('healthy', 'pgoutput');"""
              + "INSERT INTO t SELECT repeat('y', 16000000);" * 9)
    with (Consumer(node.cluster(), node.address()).start("stalled", "p"),
          Consumer(node.cluster(), node.address()).start("healthy", "p") as healthy):
        for _ in range(9):
            take(healthy)
        assert node.rows("SELECT bool_and(active) FROM pg_replication_slots") == [(True,)]
