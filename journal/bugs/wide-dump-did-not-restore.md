# A dump of a very wide table did not restore

**Found by** an independent tester (a model).

**How it showed.** With 520 `bigint` columns and a text, the restore failed with "row is too big".

**Cause.** The restore took its defaults from the row with the longest text, which need not be the widest as stored.

**Fix.** It measures by type, and takes each column's default from the row that is widest up to that column. `CREATE TABLE` leaves room for generated values too. Very short arrays are only estimated.

**Test.** `test_the_widest_row_need_not_have_the_longest_text` in `tests/e2e/test_dump_misfits.py`.

**Cost.** Not measured.
