# A cast of an indexed array of dates reported damage

**Found by** an independent tester (a model).

**How it showed.** `due::timestamp[] = ARRAY[...]` got XX001 if `due` was an indexed `date[]`.

**Cause.** The planner turns a bound on a widened date into one on the date, and took an array for a single value.

**Fix.** Arrays give no such bound.

**Test.** `tests/sql/cases/query/array_casts_and_indexes.case`.

**Cost.** None.
