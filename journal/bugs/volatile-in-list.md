# A volatile call before IN was made for each item

**Found by** an independent tester (a model).

**How it showed.** `nextval('q') IN (5, id, 2)` drew three values where PostgreSQL and 0.2.0 draw one.

**Cause.** The fix that repeats BETWEEN's volatile calls did so for every item of an IN list that reads a
column anywhere.

**Fix.** As in PostgreSQL, the items that read no column are tested first and together, and only each other
item makes a call of its own.

**Test.** `tests/sql/cases/query/volatile_in_list.case`.

**Cost.** None.
