# FOR KEY SHARE did not protect a unique column

**Found by** an independent tester (a model).

**How it showed.** A row that was held FOR KEY SHARE could have its unique column or deferrable primary key
changed, if no foreign key named it, or if it went from NULL to a value.

**Cause.** An update took the strongest lock only when it took a key from children.

**Fix.** It does for any change to a column of a unique key, as in PostgreSQL. Its stamp is that lock, so it
needs no entry in the lock table.

**Test.** `tests/sql/cases/write/key_share.case`.

**Cost.** Such an update waits for open transactions that have added children of the row, as in PostgreSQL.
Speed was not measured.
