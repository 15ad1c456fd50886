# A new index failed a partition's writers

**Found by** an independent tester (a model).

**How it showed.** Any new index, check, column or comment gave older REPEATABLE READ writers 40001.

**Cause.** A fixed snapshot takes in a table's newer shape, but never did so within a tree of partitions.

**Fix.** It takes in all of the tree's newer shapes, or none. One by one would be unsound: a default partition that a
new sibling has narrowed looks unchanged by itself, and a new column must be in every member.

**Test.** `tests/sql/cases/partitions/fixed_snapshots.case`.

**Left.** If a partition has also come or gone since the snapshot, such a change still gives 40001.
