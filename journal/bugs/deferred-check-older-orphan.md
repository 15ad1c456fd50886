# A deferred check failed over an older orphan

**Found by** an independent tester (a model).

**How it showed.** Under a NOT VALID key, a transaction inserted a child without a parent and deleted it
again. Its commit got 23503 if an older orphan had the same key.

**Cause.** A check that finds no parent looks for any child that still has the key.

**Fix.** Only children that the transaction has written count. Remembering the row's key instead would lose
the check when that key changes. An older orphan that the same transaction has updated still counts, where
PostgreSQL lets it pass.

**Test.** `tests/sql/cases/schema/older_orphans.case`.

**Cost.** None.
