# What 0.4.0 or its upgrade had left stopped a restore

**Found by** an independent tester (a model).

**How it showed.** A dump did not restore if rows broke an exclusion constraint, a partition lacked its table's `NOT NULL`, or a
view had a date in day-first order inside a composite.

**Cause.** `baton.as_stored` had no form for the first two. Definitions were read in the dump's order of dates, though 0.4.0
stored that literal as it was written.

**Fix.** Such a constraint, or a GIN index, is left empty, as the upgrade leaves it. A superuser's restore attaches the partition
as it was, with a warning. Adding the `NOT NULL` was rejected, since it may hold NULLs. Definitions are read under the restorer's
`DateStyle`, since the dump does not say which was meant.

**Test.** tests/e2e/test_dumps_of_old_damage.py.
