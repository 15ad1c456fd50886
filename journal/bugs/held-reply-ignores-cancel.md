# A reply that waited for another session's commit ignored cancels and timeouts

**Found by** an independent tester (a model).

**How it showed.** A session was handed a row by a commit that the replicas were slow to save. It waited for
them whatever `statement_timeout`, `lock_timeout` or a cancel said.

**Cause.** The wait came after ReadyForQuery was written, when the statement was over.

**Fix.** The session waits before that, with its timers running. If the wait is ended, the held replies are
withdrawn and the error takes their place, showing nothing of the commit. This is allowed only while the held
replies answer queries, which failing undoes. Replies that tell of anything else, such as a PREPARE, still
wait, for at most as long as the primary can go without saving.

**Test.** `tests/pgwire/unsaved_test.cpp`, `ACancelTakesThePlaceOfWithheldRows` and
`TimeoutsEndTheWaitOfWithheldRows`.

**Cost.** Such a session now shows as `active` while it waits. One more comparison for each step, not
measured.
