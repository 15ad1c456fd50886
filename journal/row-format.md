# Rows, counters and catalogs on the hot path

Figures are from `build/row_bench DIR`, on a shared machine with a load average near 15.

## Fixed offsets, and a version in each row

The version store keeps the bytes that an update changed, so a payment must not move the rest of its
account. Fixed-width columns therefore come first at fixed offsets, NULL or not, and `numeric(18,2)`
counts as one. Varints would make rows smaller, but a balance that gained a digit would shift every
later byte. That was set aside on paper. The cost is that a table of more than about 490 `bigint`
columns does not fit, where PostgreSQL takes about 1,000. The limit was later doubled, to half a page: a leaf
may now split with one entry on a side, and so large an entry is never cached apart from its leaf.

Patching two fixed columns of an account takes 12 to 24 ns. Changing a text column encodes the row
again, in 50 to 96 ns.

## One decoder or two

| Nanoseconds a column | By batch, 1 column | By batch, 8 | By row, 1 column | By row, 8 |
|---|---|---|---|---|
| A loop for each kind of column, a row being a batch of one (`5c441d9`) | 1.7 | 2.0 | 14.0 | 8.7 |
| One function for a value, called in a loop | 2.6 | 2.7 | 7.3 | 3.3 |
| That, with a loop of its own for fixed columns (`15da530`, kept) | 1.6 | 2.2 | 8.3 | 3.8 |

## A mutex for sequences

The plan was an atomic. With limits, cycles, `setval` and a changing increment beside the logged
reserve, a mutex was much simpler, so that was measured first: 21 ns a value alone, and 56 to 79 ns
with eight threads on one counter. That is over 12 million a second against a need of 100,000, so the
atomic was never built.

## Reading the whole catalog for each version

A catalog is read whole from its tree, so that no cache has entries to invalidate. Creating 2,000
tables one by one then cost 25 s of CPU and left the node at 304 MB. Sharing each unchanged table with
the previous catalog (`e095d37`) brought that to 10 s and 179 MB. A schema change still takes time in
proportion to the number of relations, about 5 ms at 4,000. With a few tables ADD COLUMN takes 0.8 ms.

## A foreign key that left orphans

Every scripted interleaving passed, but `tests/e2e/test_constraints_under_churn.py` found a child with
no parent in about one run in six. A child can change its own primary key without locking its parent.
The parent's search waited for it, and then locked the newest row under the old key, which by then
could be another row. Since `addb57c` the search starts again whenever a child that it saw has gone.
`tests/sql/cases/schema/foreign_keys.case` now has the interleaving, and fails on the commit before.
