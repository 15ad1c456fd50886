"""Each statement that reads a slot holds one copy of a large row, and waits for room for more."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import test_memory_limit
from expected import bug, known_issue

node = test_memory_limit.node

PEEK = """SELECT count(*) FROM pg_logical_slot_peek_binary_changes(
    '{}', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
    WHERE length(data) > 8000000"""


@known_issue("Many statements that read a large row from slots at once get 53200, or take the node "
             "past its limit of memory")
def test_they_take_turns(node):
    slots = [f"s{number}" for number in range(100)]
    node.psql("CREATE PUBLICATION p FOR TABLE large;" + "".join(
        f"SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput');" for slot in slots))
    node.psql("INSERT INTO large SELECT 2, repeat('y', 8000000)")
    assert node.rows(PEEK.format(slots[0])) == [(1,)]
    with bug(psycopg.errors.OutOfMemory, AssertionError), ThreadPoolExecutor(len(slots)) as pool:
        list(pool.map(node.rows, map(PEEK.format, slots)))
        test_memory_limit.assert_within_limit(node, len(slots))
