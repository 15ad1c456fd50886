# One damaged file blocked restores that did not need it

**Found by** an independent tester (a model).

**How it showed.** With `log/head` damaged or missing, no backup could be taken or restored, and archiving
stopped for good. A damaged newest backup stopped restores of times before it.

**Cause.** Every command began by reading the head, and the search for a backup threw at the first bad
manifest.

**Fix.** The head is needed only to know that nothing is missing at the end, so only `verify` and a restore
with no target ask for it. The archiver makes it again from the pieces. A restore passes over a backup whose
manifest or data is damaged, and must still reach the same point.

**Test.** `test_the_head_is_made_again_from_the_pieces` and
`test_an_older_backup_stands_in_for_a_damaged_one`, in tests/e2e/test_backup.py.

**Cost.** None.
