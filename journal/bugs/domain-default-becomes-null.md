# A subscription stored NULL for a domain's default

**Found by** an independent tester (a model).

**How it showed.** An extra column had its default in copied rows, and NULL in streamed ones.

**Cause.** The applier read the column's own default.

**Fix.** It asks `default_of`.

**Test.** `tests/e2e/test_domains.py`.
