# USING could not read a partition's dropped column

**Found by** an independent tester (a model).

**How it showed.** `ALTER units TYPE ... USING cents, DROP COLUMN cents` got 42703.

**Cause.** The drop reached the partitions before their conversions were bound.

**Fix.** Conversions are bound for the whole family before any action runs.

**Test.** `tests/sql/cases/partitions/changes_reach_partitions.case`.
