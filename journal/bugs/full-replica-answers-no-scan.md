# A replica with no room answered no scan

**Found by** an independent tester (a model).

**How it showed.** With its disk filled by another file during a load, a replica hung on any scan beyond its cache, and
ignored `statement_timeout`.

**Cause.** Replay filled the pool with dirty pages. A reader that needed a frame then wrote one itself, and waited for
room where no cancel could reach it.

**Fix.** No write of pages waits for room any more. The pool keeps a few frames back until the disk is out of room, and
replay then stops before it would use them. Waits for a frame or for a latched page obey cancel and the timeouts after
100 ms, as those for a read do.

**Test.** `test_a_replica_with_no_room_answers_a_scan` in `tests/cluster/test_room.py`.

**Cost.** A thirty-second of the pool, and at most 4 MiB, caches nothing. Speed was not measured.
