# A later error in a pipeline undid DISCARD ALL

**Found by** an independent tester (a model).

**How it showed.** After DISCARD ALL and a failing statement before one Sync, the last user's role and
settings were back.

**Cause.** DISCARD ALL stayed in the pipeline's implicit transaction.

**Fix.** It commits at once, as in PostgreSQL.

**Test.** `tests/pgwire/session_steps_test.cpp`, `DiscardAllOutlastsALaterErrorInItsPipeline`.

**Cost.** None.
