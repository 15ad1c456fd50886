# FOR UPDATE locked a partition's old rows

**Found by** an independent tester (a model).

**How it showed.** Under REPEATABLE READ, after a rewrite of one partition, two transactions held one row.

**Cause.** Only the named table's shape was compared with the newest. Writers compare each partition's as they reach it,
and row locks did not.

**Fix.** Row locks make the same comparison, and get 40001.

**Test.** `tests/sql/cases/partitions/fixed_snapshots.case`.
