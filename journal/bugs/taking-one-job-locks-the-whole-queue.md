# Taking one job locked the whole queue

**Found by** an independent tester (a model).

**How it showed.** `min(id) ... WHERE pg_try_advisory_xact_lock(id)`, and `row_number() OVER ()` under a LIMIT, ran for
all 3,000 rows.

**Cause.** The planner ran a volatile input to its end on purpose, and a window read whole batches whatever it was asked
for.

**Fix.** A lone `min` or `max` may stop at its first row, since that copies no call. A window in a volatile plan reads
what it is asked for.

**Test.** `tests/sql/cases/query/taking_one_job.case`.

**Left.** A set-returning function in SQL still runs to its end under a LIMIT. Its call would have to leave and enter
its frame, role and settings for each row.
