# SET DEFAULT refused a parent that the statement had put back

**Found by** an independent tester (a model).

**How it showed.** Deleting the default's own parent and inserting it again, in one WITH, got 23503. PostgreSQL accepts
it.

**Cause.** A child whose default is the key that it already has was refused without a look for that key.

**Fix.** It looks, as NO ACTION does. A sibling stays open: a deferred check blames an older orphan under a NOT VALID
key, if the transaction updated that row and also added and removed another child of the same missing parent. Comparing
with the row from before the transaction was rejected, since it would let a deleted orphan be inserted again.

**Test.** `tests/sql/cases/write/cascade_order.case`.

**Cost.** None.
