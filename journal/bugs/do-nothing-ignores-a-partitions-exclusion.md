# DO NOTHING ignored a partition's exclusion constraint

**Found by** an independent tester (a model).

**How it showed.** `ON CONFLICT DO NOTHING` through the table got 23P01.

**Cause.** The binder refuses that clause over an exclusion constraint, and sees only the named table.

**Fix.** A row that reaches such a partition gets 0A000, as it does when the partition is named.

**Test.** `tests/sql/cases/partitions/changes_reach_partitions.case`.
