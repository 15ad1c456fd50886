# ATTACH below the top level stopped writers while it checked

**Found by** an independent tester (a model).

**How it showed.** An insert for another region waited for the whole check of a table that was attached to one region.

**Cause.** The rows were checked before the lock only if no bounds above could change meanwhile.

**Fix.** They are checked first at any level, by one catalog's bounds. Under the lock those bounds are compared with the newest, with
a default partition's siblings, and the rows are read again if they differ. Comparing revisions was rejected, since any new sibling would
then repeat the check under the lock.

**Test.** `tests/e2e/test_changes_give_way.py`.
