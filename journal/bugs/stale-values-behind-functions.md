# The upgrade left stale values and keys in use

**Found by** reading the upgrade's warnings and its choice of tables (a model).

**How it showed.** `f(v, p)` with the body `v ~* p` kept 0.4.0's answer in a generated column, a check and a partition key. An index that "may need REINDEX" still answered queries, and columns
that "keep their stored values" were still read.

**Cause.** The upgrade looked for corrected expressions in the text of bodies, and only warned of what it could not mend.

**Fix.** It compares stored with computed values wherever a function may be called. What differs is computed again, or waits with 55000. See [the design](../leaving-version-4.md).

**Test.** `tests/e2e/test_generated_through_a_function.py`, straight from 0.4.0 and through 0.5.0.

**Cost.** One more scan of each such table.
