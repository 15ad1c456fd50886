# A deferred check failed over an older orphan

**Found by** an independent tester (a model).

**How it showed.** Under a NOT VALID key, a transaction inserted a child without a parent and deleted it
again. Its commit got 23503 if an older orphan had the same key. After a first fix it still did, if the transaction had also updated that orphan.

**Cause.** A check that finds no parent looks for any child that still has the key.

**Fix.** Under a NOT VALID key a check remembers its row, and fails only if that row still has the key. A row that the
transaction has written gets a new check when its primary key changes. The first fix blamed any child that the transaction had written.

**Test.** `tests/sql/cases/schema/older_orphans.case`.

**Cost.** Under a NOT VALID key, a waiting check also holds its row's key. Not measured.
