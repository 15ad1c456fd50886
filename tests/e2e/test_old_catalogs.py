"""Idle sessions leave a node within its `memory`, however many schema changes they have missed."""

import contextlib

import psutil

BUDGET_MB = 64
SESSIONS = 250
LIMIT_MB = BUDGET_MB * 1.1 + 64 + SESSIONS * 28 / 1024


def test_sessions_that_went_idle_between_schema_changes(start_cluster):
    node = start_cluster(replicas=0, memory=f"{BUDGET_MB}MB")
    labels = ", ".join(f"'label number {i} of many more'" for i in range(1000))
    node.psql("".join(f"CREATE TYPE e{n} AS ENUM ({labels});" for n in range(10)))
    with contextlib.ExitStack() as stack:
        for n in range(SESSIONS):
            stack.enter_context(node.connect()).execute(f"COMMENT ON TYPE e0 IS '{n}'")
        assert psutil.Process(node.status()[0]["pid"]).memory_info().rss <= LIMIT_MB * 2**20
