# An unreadable head stopped archiving and every restore

**Found by** `test_a_restore_to_a_position_does_without_the_head`, as a known issue.

**How it showed.** A store that kept answering 500 for `log/head` stopped both, until the object was deleted
by hand.

**Cause.** Only a missing or damaged file was passed over. The same held for a manifest or a part.

**Fix.** A file that still fails after all tries, while the store answers a list, counts as damaged. From then
on it gets one try at a time, and the archiver goes by the head that it remembers, so archiving keeps its
pace. Nothing is removed for it, and a restore with no target still refuses.

**Test.** `test_an_unreadable_head_is_read_round` and `test_an_older_backup_stands_in_for_an_unreadable_one`,
in tests/e2e/test_unreliable_store.py.
