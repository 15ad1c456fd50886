# A new enum label failed older writers with 22P02

**Found by** an independent tester (a model).

**How it showed.** A check, default or partial index that named a new label or type gave older REPEATABLE READ
writers an error that clients do not retry.

**Cause.** They took in the newest shape, and compiled it against their snapshot's enums.

**Fix.** Such a shape is not taken in, so they get 40001.

**Test.** `tests/sql/cases/schema/older_transactions.case`.

**Cost.** None.
