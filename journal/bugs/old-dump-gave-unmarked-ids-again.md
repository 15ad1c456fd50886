# IDs in a plain bigint were given again after an old dump was restored

**Found by** the author (a model) of [an earlier fix](restored-dump-gave-old-ids-again.md).

**How it showed.** After a dump of 0.2.0 was restored, new transactions got IDs that its rows already held.

**Cause.** That dump has no next ID, and nothing marks such a column.

**Fix.** The dump has its log position. Those releases skipped no IDs and logged each one that they showed or stored, so the restore passes as many IDs as the log had bytes.
Passing the highest value of every `bigint` was rejected, since one hash would use up the IDs.

**Test.** `test_ids_pass_all_that_an_old_dumps_log_can_have_given`, in `tests/e2e/test_dump_misfits.py`. It checks the bound, which was read from 0.2.0's code.

**Cost.** A gap in the IDs. A write that failed before it logged anything could also take an ID, so the bound fails if those outnumber the log's bytes.
