# ATTACH below the top level stopped writers while it checked

**Found by** an independent tester (a model).

**How it showed.** An insert for another region waited for the whole check of a table that was attached to one region.

**Cause.** The rows were checked before the lock only if no bounds above could change meanwhile.

**Fix.** They are checked first at any level, by one catalog's bounds. Under the lock those bounds are compared with the newest, with
a default partition's siblings, and the rows are read again if they differ. The first version compared nothing else, and a tester (a model)
got rows in out of bounds by swapping two columns' names, or replacing an upper key's function, meanwhile. Now it holds those functions, and
any revision but a new or dropped sibling repeats the check.

**Test.** `tests/e2e/test_changes_give_way.py`.
