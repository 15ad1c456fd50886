# BEGIN and SAVEPOINT waited, and a timeout then failed them

**Found by** an independent tester (a model).

**How it showed.** After an unrelated schema change, with the voters slow, JDBC's `BEGIN` was cancelled and the UPDATE
behind it committed alone. Its `SAVEPOINT` got 55P03, so autosave rolled back to the one before, and a commit lacked an
UPDATE that had succeeded.

**Cause.** Every step loaded the newest catalog before it knew its statement. That waits for the lease, and makes
replies depend on an unsaved schema change. It also came before `statement_timeout` was started.

**Fix.** `Session::admit` loads the catalog, asks for a confirmation and looks for a cancel, and does none of these for
BEGIN, ROLLBACK, SAVEPOINT, RELEASE and ROLLBACK TO. They still wait for held replies before them, whose error it then
is.
A COMMIT of no changes is treated alike. DISCARD ALL can still time out, and has then done nothing.

**Test.** `BeginAndSavepointsDoNotWaitAfterASchemaChange` in `tests/pgwire/untold_effects_test.cpp`, and
`ASavepointIsMadeThoughASchemaChangeIsNotYetSaved` in `unsaved_test.cpp`.

**Cost.** A session whose role was dropped ends at its next statement of another kind.
