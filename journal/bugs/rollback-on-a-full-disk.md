# A rollback on a full disk never ended

**Found by** an independent tester (a model).

**How it showed.** An update of one number in 400,000 wide rows logged 15 MB. Its rollback, with 60 MB free, needed 587
MB, took the last room and hung.

**Cause.** Undo logged each row whole, nothing kept room for that, and nothing slowed it to let checkpoints reuse the
log.

**Fix.** Undo logs only the bytes that differ, and waits for checkpoints like any other change. Since a slot or a
replica may keep that log, each transaction also promises room for it, on the primary and on the nodes that must store
it. Where there is no room even so, `ROLLBACK` returns after 2 s and the background finishes the work.

**Test.** `tests/cluster/test_room.py`: `test_a_rollback_ends_on_a_disk_that_refuses_writes` and
`test_room_is_kept_for_a_rollback_whose_log_must_stay`.

**Cost.** A new kind of page edit in the log, which earlier releases cannot replay. A large transaction needs about
twice the room of its old versions while it is open. Speed was not measured.
