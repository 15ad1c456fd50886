# A child's TRUNCATE erased its parent's rows on a subscriber

**Found by** an independent tester (a model).

**How it showed.** PostgreSQL had a table with rows and an inheritance child. The subscriber had the child as a partition, so the parent's rows lay in it too.
`TRUNCATE` of the child took both, and the state stayed `following`. Two unrelated tables on a Baton publisher did the same.

**Cause.** `reach_of_truncation` looked only below the named table for rows that came under another name.

**Fix.** It looks above too, and then the table is left as it is and doubted. Doubting every such `TRUNCATE` would stop the usual move from inheritance to partitions, whose parent is empty.
So PostgreSQL is asked whether the parent has rows of its own. If it has none now, any that are here have a delete still to come, which stops at a missing row, or a `TRUNCATE`.

**Test.** `tests/e2e/test_emptied_tables.py`. The generator gives both sides the same partitions, so it cannot draw this.
