# ATTACH ignored its own snapshot

**Found by** an independent tester (a model).

**How it showed.** Under REPEATABLE READ, after its own ATTACH, `ORDER BY id` gave 1, 500, 150.

**Cause.** The bound was checked against the newest rows, and the snapshot still had one outside it.

**Fix.** A new or narrowed bound is checked in a fixed snapshot too, and gets 40001 as a new check does.

**Test.** `tests/sql/cases/partitions/fixed_snapshots.case`.
