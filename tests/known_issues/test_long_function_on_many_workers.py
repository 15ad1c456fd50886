"""Each worker keeps its own plans of the function that it compiled last, however large."""

import resource

from expected import bug, known_issue
from test_memory_limit import assert_within_limit
from workers import restart_with_workers

ENTRY = "INSERT INTO entry (account, cents, memo) VALUES (1, 100, 'fee');"


@known_issue("A function of many hundred statements takes a small node with many workers past its "
             "limit of memory")
def test_it_keeps_to_its_memory(start_cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    node = start_cluster(replicas=0, memory="256MB")
    restart_with_workers(node, 64)
    node.psql(f"""
        CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 256000);
        CREATE TABLE entry (id bigserial PRIMARY KEY, account int, cents int, memo text);
        CREATE FUNCTION post() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {ENTRY * 600} END $$""")
    sessions = [node.connect() for _ in range(128)]
    for session in sessions:  # In turn, since a crowd is refused before it reaches every worker.
        session.execute("SELECT post()")
    with bug():
        assert_within_limit(node, len(sessions))
