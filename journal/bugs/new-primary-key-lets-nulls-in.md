# A replaced primary key let NULLs into a partition

**Found by** an independent tester (a model).

**How it showed.** After `DROP CONSTRAINT doc_pkey, ADD PRIMARY KEY (id, tenant)` the key held `(1, NULL)` twice.

**Cause.** NOT NULL was passed down only if the table had had no primary key.

**Fix.** It is passed down whenever the key is a new one.

**Test.** `tests/sql/cases/partitions/changes_reach_partitions.case`.
