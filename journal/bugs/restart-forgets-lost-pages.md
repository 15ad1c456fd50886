# A restart forgot the pages that a slice had lost

**Found by** an independent tester (a model).

**How it showed.** With a restart after each of four drops, a file kept its 76 MB.

**Cause.** A start guessed that half of the file had been live.

**Fix.** A start counts all gaps as lost pages, if there are more than the usual slack.

**Test.** `test_with_a_restart_after_each_drop`.

**Cost.** After a restart, a file may be shrunk that rewriting will make longer again.
