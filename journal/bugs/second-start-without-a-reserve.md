# A second start on a disk with no room waited for room

**Found by** a developer (a model), while testing [the reserve](reserve-was-given-up-at-once.md).

**How it showed.** A node started on a wholly full disk. Another program took the room that this had freed, and the node was restarted again.
It logged `waiting for room` for `log/control.new`, and took no clients. The manual [says](../../docs/cluster.md#a-full-disk) that it can be stopped and started meanwhile.

**Cause.** A start with under 2 MiB free removes the whole reserve (`io::keep_or_spend_reserve`), and the node makes a new one only once its disk
no longer counts as full. Whatever the start does not use is free for others to take. The next start must write the log's control file before it opens, and has no room for that.

**Fix.** The node takes back what the start left: after a checkpoint, when it stops, and if it is standalone, as it opens. The fear had been that this takes the room from the checkpoint that a
`DROP TABLE` needs. But a start only replaces files, so nearly all 2 MiB come back, and the node draws on them as one that was never restarted does. Giving the reserve up in small steps would not serve recovery, which counts on
all of it to store again the pages that it had.

**Test.** `tests/cluster/test_start_without_room.py`.

**Cost.** None. A program that takes the room during the start itself still gets it. Only a standalone node was tried.
