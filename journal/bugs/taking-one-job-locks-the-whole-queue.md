# Taking one job locked the whole queue

**Found by** an independent tester (a model).

**How it showed.** `min(id) ... WHERE pg_try_advisory_xact_lock(id)`, and `row_number() OVER ()` under a LIMIT, ran for
all 3,000 rows.

**Cause.** The planner ran a volatile input to its end on purpose, and a window read whole batches whatever it was asked
for.

**Fix.** A lone `min` or `max` may stop at its first row, since that copies no call. A window in a volatile plan reads
what it is asked for.

A set-returning function in SQL hands its last query to the select list that called it. Each batch is read in a new
activation, so the caller has its own role and settings in between.

The first try did that always. Then `INSERT INTO t SELECT rows_of_t()` never ended, since the function met the new rows.
PostgreSQL 15 never ends either, but 0.4.0 did. So inside a write, a query still runs whole if that cannot show.

**Test.** `tests/sql/cases/query/taking_one_job.case` and `tests/sql/cases/routines/sets_in_select_lists.case`.
