# Cancelling frees rows at once

A rollback restores every row before its transaction ends, and its stamps were locks until then. So a payment that waited for one row of a cancelled backfill waited for all of them: 2.5 to 3.9 s after
8 s of work, where PostgreSQL takes 2 to 35 ms. The backfill's own `statement_timeout` of 8 s answered after 13.6.

| Option | Verdict |
|---|---|
| Mark the transaction as aborted, and let readers and writers step over its stamps | Rejected. That is a table of outcomes, whose absence is why nothing needs freezing |
| The rollback takes requests, and undoes a waiter's row first | Rejected on paper. The waiter would still wait for a batch, or for a thread that is at the disk |
| The waiter undoes the row with its index and side entries | Rejected. Only the catalog knows those, by evaluating index expressions, and it is a layer above |
| **The waiter undoes each entry as it meets it** | Kept |

The last needs no order among entries, and none was ever there: a rollback works in sorted batches, and a newcomer could always take a restored row while its index entries were still to come. It then waited for those.
Undoing was already idempotent, so nothing is stored, and the rule is the same for a rollback after a crash.

The model found nothing that the design had not, but each of its four broken variants was a first thought. The likeliest bug was the lost waking: a waiter sees a live writer, the rollback begins and wakes nobody, and then the waiter queues.
So the look and the queueing are under one lock.

A rollback of more than a megabyte of log now goes to the background thread, which also frees its explicit row locks and table locks, and lets its session answer. With two there already, the session does its own, or clients
could make work faster than it is undone.

`bench/run_peak.py --cases cancel --accounts 300000 --memory 128MB --rate 3000`, three runs in turn with dba5cdf4: the payment waited 24, 19 and 4 ms, where it had waited 1,617, 1,514 and 1,236. The job's own wait fell in the same way.
The payment's gain is from undoing ahead, and the job's from the background, but the two were timed only together. The other payers' p99 got no better. It stayed over 10 ms for longer than before in all three runs, on four cores that the background's work now shares.

Left as it was then, and [since fixed](bugs/large-undo-kept-its-locks.md): a schema change rolls back in its session and keeps its table locks until then. A rollback to a savepoint frees its stamps at once, but its session, and locks from `FOR UPDATE`, wait for the end.
