# A bulk insert streamed in an order that broke a unique key

**Found by** an independent tester (a model).

**How it showed.** `WITH old AS (DELETE ...) INSERT ...` gave 3,000 rows each other's unique values, and
committed. Half the inserts came before the deletes that freed their keys, so a subscriber failed at every
retry.

**Cause.** A bulk insert records each row for the stream at once, and held back its unique entries until the
WITH had finished deleting.

**Fix.** A writer holds nothing back if another of its statement writes the same table, which was already the
rule for bulk deletes. The statement gets 23505, as in PostgreSQL.

**Test.** `tests/sql/cases/write/insert_beside_delete.case`.

**Cost.** Such an insert goes row by row, and so more slowly. Not measured.
