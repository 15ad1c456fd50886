# A history that began after a recovery answered for the time that was lost

**Found by** an independent tester, by reading, before any release had it.

**How it showed.** A cluster gave up commits with `history` off, and was restarted with it on before any other commit. `baton_snapshot_at` then gave
the surviving rows for a moment at which the lost ones had been there.

**Cause.** The history learns of a loss from the record that skips its IDs. One that starts afresh, also after a gap, starts from a snapshot that is already past that record.

**Fix.** If the log has had any loss, a fresh start counts as following one. It logs an empty commit, so only the time before that is refused.

**Test.** `test_a_moment_whose_commits_were_given_up_is_refused[off]`.
