# Restoring a dump of PostgreSQL needed the owner of public

**Found by** an independent tester (a model).

**How it showed.** A role that could create everything in the dump was refused at `COMMENT ON SCHEMA public`.

**Cause.** Dumps had begun to carry PostgreSQL's comments, and so the one that every new database has.

**Fix.** A dump leaves that one out.

**Test.** `test_a_dump_leaves_out_the_stock_comment_of_public` in `tests/e2e/test_dump_misfits.py`.

**Cost.** None.
