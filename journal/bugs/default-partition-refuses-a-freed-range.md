# A default partition refused a range that had been freed

**Found by** an independent tester (a model).

**How it showed.** Under REPEATABLE READ, a row for a partition dropped since the snapshot got 23514, which no client
retries.

**Cause.** The bounds were the snapshot's, and a drop does not revise the default partition.

**Fix.** A row that is outside a default partition gets 40001 if its table's partitions have changed. Revising it at
each drop would have failed all its writers.

**Test.** `tests/sql/cases/partitions/fixed_snapshots.case`.
