# With no room at all, a drop freed nothing and a start could hang

**Found by** an independent tester (a model), in the first fix for [full disks](own-data-fills-the-disk.md).

**How it showed.** With no byte left, `DROP TABLE` committed and gave nothing back. A node that was killed in a load and
started with 10 MB free stayed in recovery. A full node kept up to 384 MB of spare segments, and went on refusing writes.

**Cause.** The checkpoint that frees a table needs a few new blocks, and the reserve was spent only at a start. That first fix
kept pages out of the last 20 MiB, so recovery could not take again the room that its own pages had had. Spare segments were
only ever used up by more log.

**Fix.** The reserve has a second half, for the first write that has to wait. Pages leave only as much as a start gets from
the reserve. With under 320 MiB free, the log and its mirror each remove all but two spare segments, so the control file now
promises no segment beyond the next.

**Test.** `tests/cluster/test_room.py`: `test_a_drop_gives_room_on_a_disk_with_none_at_all`,
`test_recovery_gets_back_the_room_that_its_pages_had` and `test_spare_segments_give_way`.

**Cost.** 1 MiB more in each data folder. A program that goes on filling the disk can take what is given up. Speed was not measured.
