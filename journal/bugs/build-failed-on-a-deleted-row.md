# A schema change failed over a row that had been deleted

**Found by** an independent tester (a model).

**How it showed.** Under REPEATABLE READ, `ADD UNIQUE` gave 23505 for a duplicate that had been deleted since the snapshot. The
manual promises 40001, which a client retries.

**Cause.** The build reads the snapshot's rows, and asked whether they are the newest only if it succeeded.

**Fix.** It also asks when a row fails it. Rewrites had the same fault, with a NULL in a new primary key or a value that
does not fit a new type. All go through `build_from_newest_rows`.

**Test.** `test_a_row_deleted_since_the_snapshot_fails_a_build_only_until_a_retry` in `tests/e2e/test_key_changes.py`.

**Cost.** None.
