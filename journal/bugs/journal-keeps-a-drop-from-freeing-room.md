# On a full disk, a slice's journal kept a drop from freeing room

**Found by** an independent tester (a model).

**How it showed.** After scattered updates, `DROP TABLE` on a full disk freed nothing, also after a restart.

**Cause.** Only a commit of the checkpoint frees blocks, and each first wrote megabytes of journal, waiting for room with its lock held.

**Fix.** On a full disk a commit first makes room for each journal. A renewal that does not fit is put off. If the new changes do not fit either, the maps alone are committed, with the last checkpoint's position.

**Failed attempt.** The first version only compared sizes. It passed the test, but not on ext4: no write had failed, so the node did not count as out of room, and cleanup waited for a checkpoint that could not advance. Really trying to grow the file mended that. The second counted only free blocks below the allocator's limit, which a shrink had just lowered, so the old journal stayed at the file's end. The third let each commit take 256 kB with waiting. An independent tester (a model) once saw a start hang on a full disk, probably since recovery's commits used up the reserve so. Journals now share 256 kB of the reserve, and get none of it during a start. That hang has no test.

**Test.** `test_with_no_room_for_the_journal`.

**Cost.** None.
