# `copy_again` left a table empty while its copy failed

**Found by** an independent tester (a model).

**How it showed.** One row with a label that the subscriber lacked, and readers had 0 of 1,000 rows until that was mended. The stop's own hint offered
the command.

**Cause.** The command emptied the table in its own transaction, and the copy came later.

**Fix.** The command only notes that the copy is a replacement. The copy empties the table and fills it in one transaction, with the tables that share
its rows. In a two-way pair it holds writers off from before its snapshot, so a row that was written after the command no longer comes back twice. The
note waits for cluster version 7, since 0.6.0 would copy onto the rows.

**Test.** `test_a_copy_that_fails_keeps_the_old_rows` and `test_readers_have_the_old_rows_until_the_copy_is_whole`, in
`tests/e2e/test_copying_again.py`.

**Cost.** A table with rows is copied by one reader, the disk holds both copies, and writers wait meanwhile.

**Wrong guesses.** Letting the readers' sessions empty a two-way table: a write between the snapshot and that lock would have been lost here.
