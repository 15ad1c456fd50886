# A function in USING read old rows by the new type

**Found by** an independent tester (a model).

**How it showed.** An integer was taken for a text's length, so garbage and other tables' bytes were stored.

**Cause.** The new type is in the catalog before the rows are rewritten, and only writes to the table were refused.

**Fix.** While a statement changes a column's type, its functions get 55006 for any use of a table that it has locked.

**Test.** `tests/e2e/test_changes_beside_bodies.py`.

**Cost.** A CHECK whose function reads its own table may have to be dropped for the change.
