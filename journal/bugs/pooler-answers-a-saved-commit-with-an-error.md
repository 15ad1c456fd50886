# Through pgbouncer, a saved commit was answered with an error

**Found by** an independent tester (a model).

**How it showed.** When the primary was killed, each client of pgbouncer got FATAL 08P01, though most of their
commits were saved. The manual said that any error means failure, so a client that obeyed it paid twice. In
transaction mode, `SHOW baton.commit_lsn` could also give another session's position, and the read after WAIT
FOR LSN was stale.

**Cause.** The pooler writes that error itself when its server's connection closes, and chooses the server
session for each transaction. It does the same in front of PostgreSQL.

**Fix.** None is possible in the server: a killed process sends nothing, and a SHOW cannot tell which client
it comes from. The manual now gives the rules that are true through a pooler: an error of class 08 is an
unknown outcome, and `pg_current_wal_lsn()` gives the position to wait for.

**Test.** None, since no code changed.

**Cost.** None.
