# A stream missed writes before an older publication got the table and the name

**Found by** an independent tester (a model).

**How it showed.** `CREATE PUBLICATION n`, `DROP PUBLICATION p`, a write, `ALTER PUBLICATION n ADD TABLE` and `RENAME TO p`: a
stream of `p` passed the write. So it did if `p` was only renamed away, or if `n` gained a kind of change.

**Cause.** A publication's age was that of its making, however little it had published then.

**Fix.** It also records where it last grew, and a rename makes that its age. Taking the rename's own position would have
stopped the usual swap, in which the successor has had the tables all along.

**Test.** `test_no_write_is_skipped_while_a_name_passes_to_another_publication` in `tests/e2e/test_publication_names.py`.

**Cost.** After `ADD TABLE` and a rename, a backlog from before both stops a stream under the new name, if another publication
had logged that table. PostgreSQL stops there too.
