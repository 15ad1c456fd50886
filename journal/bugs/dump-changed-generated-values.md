# Dump and restore changed stored generated values

**Found by** an independent tester (a model).

**How it showed.** After a generated column's type was changed, or from PostgreSQL with other rules for
letters, the restored values differed.

**Cause.** The dump left them out, and the restore computed them again.

**Fix.** They are dumped, last in each row, and loaded with COPY's new `KEEP_GENERATED`, which only the
table's owner may use. A restore into PostgreSQL cuts them off. Computing again at a change of type would have
mended neither existing tables nor dumps of PostgreSQL.

**Test.** `test_what_once_spoiled_dumps_comes_back`, in tests/e2e/test_dump_fidelity.py.
`test_comments_identities_and_generated_values_are_carried`, in tests/differential/test_dumping_postgresql.py.

**Cost.** Dumps are larger by those values. Older dumps do not have them.
