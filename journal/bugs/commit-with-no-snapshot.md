# A serializable COMMIT crashed the primary

**Found by** an independent tester (a model).

**How it showed.** A migration's first query got 40001. It rolled back to a savepoint and committed, and the node ended with SIGSEGV.

**Cause.** The transaction noted that it had a snapshot before the steps that take one, and those can throw. The commit's check of the catalog then used a pin that was not there.

**Fix.** The flag is set once the pin exists.

**Test.** `SerializableTest.AFirstSnapshotThatFailsLeavesNone`, and `test_a_transaction_whose_first_snapshot_failed_has_none`.

**Wrong guess.** The tester's script passed on the build before this fix, so the bug seemed to be gone. The flag was still wrong there. Reading an empty `optional` is undefined, and did not crash.
