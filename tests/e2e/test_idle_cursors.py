"""Cursors that are held open leave the query memory to others."""

import contextlib


def test_held_cursors_leave_room_for_a_scrolling_one(start_cluster):
    node = start_cluster(replicas=0, memory="256MB")
    rows = "SELECT i, repeat('x', 100) || i FROM generate_series(1, {}) i"
    with contextlib.ExitStack() as stack:
        exports = [stack.enter_context(node.connect()) for _ in range(60)]
        for export in exports:
            export.execute("DECLARE c NO SCROLL CURSOR WITH HOLD FOR " + rows.format(10_000))
        node.psql(f"BEGIN; DECLARE c SCROLL CURSOR FOR {rows.format(30_000)}; FETCH LAST FROM c")
        for export in (exports[0], exports[-1]):
            assert [row[0] for row in export.execute("FETCH ALL FROM c")] == [*range(1, 10_001)]
