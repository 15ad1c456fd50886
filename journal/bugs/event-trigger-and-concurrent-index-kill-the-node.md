# An event trigger after a concurrent build ended the node

**Found by** an independent tester (a model).

**How it showed.** With a `ddl_command_end` trigger that writes, the statement after `CREATE INDEX CONCURRENTLY` aborted
with "a transaction begins inside another".

**Cause.** The build commits its own last transaction. The trigger ran after that, and opened one that the session did
not know of.

**Fix.** The trigger runs before that commit. Starting a new transaction for it would have stopped the crash too, but a
trigger that refuses the index would then have left it in place.

**Test.** `tests/sql/cases/routines/events_of_concurrent_builds.case`.
