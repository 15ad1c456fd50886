# A deposed primary answered statements that take no snapshot

**Found by** an independent tester (a model).

**How it showed.** After a pause it acknowledged `DROP ROLE IF EXISTS`, `REVOKE` and `CREATE UNIQUE INDEX IF NOT EXISTS` from its
old catalog, with no effect, and gave a stale `pg_current_wal_lsn()`.

**Cause.** The lease was checked only when a snapshot was taken.

**Fix.** The check is now where bytes leave for the client, so no kind of statement can miss it. It is the confirmation of [the
stopped clock](stopped-clock-kept-a-lease.md).

**Test.** `test_a_deposed_primary_does_not_answer_what_needs_no_snapshot`, and `tests/pgwire/confirmation_test.cpp`.

**Cost.** That of the confirmation.
