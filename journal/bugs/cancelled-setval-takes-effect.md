# A cancelled setval took effect

**Found by** an independent tester (a model), trying [an earlier fix](failed-advisory-lock-is-held.md).

**How it showed.** In autocommit, `setval` got 57014 after a cancel, or FATAL 57P01 at a step-down, and the sequence was
set. `pg_terminate_backend` got 57014 after ending its target.

**Cause.** The commit of a transaction with no changes waits for the log, and a cancel ended that wait. Only a change to
a slot put off cancels, or kept the session's end silent. Signals were not counted as effects.

**Fix.** That commit, and a Flush after such a call, ignore cancels. All that cannot be undone now goes through one call,
`UntoldEffects::note_irreversible`, which does what was done for slots alone. A sleep or a wait for a lock ends the
delay of cancels at once, and other work after one second instead of three.

**Test.** `ACancelledSetvalWaitsForTheLogAndSucceeds` in `tests/pgwire/unsaved_test.cpp`, and the `Irreversible` tests in
`untold_effects_test.cpp`. `KeepsItsReply` let the voter answer before the cancel had acted, so it now pauses.

**Cost.** A statement that goes on computing after such a call is cancelled up to a second late. The replies of
`pg_cancel_backend` and `pg_terminate_backend` obey no timeout while they wait for a voter. Speed was not measured.
