# A dump of a kept snapshot had a sequence behind its rows

**Found by** an independent tester (a model).

**How it showed.** After `DELETE` and `setval(..., 1)`, a dump of the snapshot from before had ids up to 500 and the sequence at 1. Inserts into its restore got 23505.

**Cause.** Sequences are outside snapshots, so a dump reads today's value. That is past the rows only if nobody has set it back, and a kept snapshot makes the gap days long.

**Fix.** With `--snapshot`, a sequence also passes the values of the column that owns it.

**Limit.** Only if an index starts with that column. Otherwise the look would read a whole table before the dump begins, and no key could clash.

**Test.** `tests/e2e/test_dump_choices.py`.
