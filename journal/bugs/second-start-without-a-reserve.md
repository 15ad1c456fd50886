# A second start on a disk with no room waits for room

This is open.

**Found by** a developer (a model), while testing [the reserve](reserve-was-given-up-at-once.md).

**How it showed.** A node started on a wholly full disk. Another program took the room that this had freed, and the node was restarted again.
It logged `waiting for room` for `log/control.new`, and took no clients. The manual [says](../../docs/cluster.md#a-full-disk) that it can be stopped and started meanwhile.

**Cause.** A start with under 2 MiB free removes the whole reserve (`io::keep_or_spend_reserve`), and the node makes a new one only once its disk
no longer counts as full. Whatever the start does not use is free for others to take. The next start must write the log's control file before it opens, and has no room for that.

**Fix.** None. Two ways were weighed, and neither was built. Taking the unused part back after the start takes it from the checkpoint that a
`DROP TABLE` needs, since a running node never draws on the last 1 MiB. Giving it up in small steps does not serve recovery, which counts on
the whole 2 MiB to store again the pages that it had.

**Test.** `tests/known_issues/test_no_room_at_all.py`: `test_a_node_starts_a_second_time`, which is expected to fail.

**Cost.** The node stays closed until it has room, and then opens by itself. Only a standalone node was tried.
