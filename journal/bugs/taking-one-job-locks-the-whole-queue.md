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
PostgreSQL 15 never ends either, but 0.4.0 did. A tester then found that idle cursors kept such a query's memory, that
two sets in one list mixed their statements, and that a `SET` clause overruled its own body. So now only a query with
locks or volatile calls is left unread, and its first row is made within the call.

**Test.** `tests/sql/cases/query/taking_one_job.case` and `tests/sql/cases/routines/sets_in_select_lists.case`.
