# Rollbacks that nobody saw caused conflicts

**Found by** an independent tester (a model).

**How it showed.** `INSERT ... ON CONFLICT DO NOTHING` that inserted nothing failed its own transaction, and others. A function with a handler was never run again on a hot row. A statement that did run again lost its portal's name, so a driver got 34000 after the first rows.

**Cause.** Every rollback but a retry's made all that was locked or written count as an earlier statement's read. Undone keys were still published as written. The retry undid the attempt while its portal was closed, and closed portals are forgotten.

**Fix.** A rollback must say whose it is. Undone keys leave the set of written ones. What a handler's rollback unlocks stays apart until the statement ends, so a retry can put it back under its locks. A transaction is ahead after a rollback only if a commit had touched those keys. The portal is rewound before the undo. `EXPLAIN ANALYZE`, which had been left out, runs again too.

**Test.** `test_an_insert_that_does_nothing_has_written_nothing`, `test_a_statement_with_a_handler_or_a_plan_runs_again` and `test_a_portal_outlives_an_attempt`.

**Wrong guess.** A transaction whose changes were all undone was first let commit unchecked, but still told its client a commit position. The generated schedules rightly put it
there in the serial order, and objected. It now reports none, as any reader.
