# An archiver that could not work kept the work, and a paused one broke the archive

**Found by** an independent tester (a model).

**How it showed.** Nothing was archived while a node with a read-only mount, or a replica with a hung data
disk, held the claim. After an archiver's pause, every node called a whole archive broken.

**Cause.** The claim was renewed whatever came of the work. A paused archiver wrote its old head over a newer
one, and a head behind the slot was taken for a gap.

**Fix.** An archiver releases the claim and stands back after any failure, and when it has not had in 3 s what
the primary said that it had saved. A head that is behind is moved on past the pieces before it is believed.

**Test.** `test_an_archiver_that_cannot_write_gives_the_work_up` and
`test_the_head_is_made_again_from_the_pieces`, in tests/e2e/test_backup.py. The hung data disk needs a frozen
file system, and was checked with the tester's script only.

**Cost.** The reply to a slot request has one more field.
