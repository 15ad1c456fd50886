# Old dumps with a generated key did not restore

**Found by** an independent tester (a model).

**How it showed.** The restore of a dump by 0.2.0 failed if a generated primary key or replica identity now had a NULL, or if a view grouped by a key that now had duplicates.

**Cause.** The later steps needed the rule that had been weakened, and only a key that holds the rows counted for `GROUP BY`.

**Fix.** The key is kept with its NULLs, the identity becomes `FULL`, and any primary key that is not deferrable counts for `GROUP BY`. That also covers a key of large `pg_lsn` values.

**Test.** `test_generated_keys_that_no_longer_tell_rows_apart` in `tests/e2e/test_dump_misfits.py`.

**Cost.** It caused [another bug](restored-key-took-more-nulls.md).
