# A table that left under 0.5.0 was copied onto its stale rows

**Found by** reading [the fix for later departures](emptied-and-stale-rows.md).

**How it showed.** A table with no key left its publication under 0.5.0, and joined again after the upgrade. It had its old rows beside the copy, and the state was `following`.

**Cause.** 0.5.0 erased all record of a table once its changes had come. Its stale rows cannot be told from rows that were written here.

**Fix.** A subscription that is made at cluster version 6 stores that it remembers every departure. In any other, a table that joins with rows is doubted.
Doing that for all would have taken away the copy onto local rows for good.

**Test.** `tests/e2e/test_emptied_tables.py`, from the real 0.5.0, before and after the version is raised.
