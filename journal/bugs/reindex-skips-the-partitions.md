# REINDEX skipped the partitions

**Found by** an independent tester (a model).

**How it showed.** It succeeded, and lookups stayed wrong.

**Cause.** It rebuilt only the named table's trees, which are empty.

**Fix.** It rebuilds the whole family's, or each part of the named index.

**Test.** `tests/sql/cases/partitions/changes_reach_partitions.case`.
