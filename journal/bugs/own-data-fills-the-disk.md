# Baton's own data filled a disk for good

**Found by** an independent tester (a model).

**How it showed.** After a load had got 53100, scans hung and `DROP TABLE` gave no room. The node stayed in `waiting for
room`.

**Cause.** Writes were refused at a fixed 64 MiB, but the pool could hold far more in dirty pages that had no blocks
yet. Writing them took the last room, and then blocked the checkpointer, which alone could have freed any.

**Fix.** `pages/room.h` counts what has come since the last checkpoint, hurries a checkpoint at half of what the disk
can spare, and makes writers, rollback, cleanup, merging and replay wait at all of it. Refusing writes as soon as the
dirty pages might not fit was set aside: pages shrink when they are packed, so a large pool would have been refused with
gigabytes free. For a disk that something else fills, page writes no longer block. They leave the last 2 MiB alone, and
a checkpointer that finds no room commits what it has and shrinks files. `CHECKPOINT` now obeys cancel and the timeouts.

**Test.** `tests/cluster/test_room.py`: `test_dropping_the_table_that_filled_the_disk_gives_room`,
`test_a_drop_gives_room_while_dirty_pages_have_none` and `test_a_checkpoint_without_room_obeys_its_timeout`.

**Cost.** More checkpoints once a turn's changes pass half of the free space, and one for every 8 MiB on a full disk.
One shared count for each page that becomes dirty. Speed was not measured.
