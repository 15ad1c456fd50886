# A stretch that nothing had watched was trusted

**Found by** an independent tester (a model).

**How it showed.** A subscriber that started from a dump missed a partition that was attached while it was restored. One at cluster version 5 missed a
drop during its failover. `keep_rows` waived a later conversion.

**Cause.** A missing fingerprint was taken as of now, whatever the reason that it was missing.

**Fix.** A seeded table judges markers from the slot's position. On PostgreSQL it is unproven unless the catalog is older than the slot. A lost
fingerprint makes its table unproven. `keep_rows` keeps the fingerprint after a stop that a comparison raised.

**Test.** `test_the_backlog_of_a_seeded_subscriber_is_judged`, `test_lost_fingerprints_have_the_tables_compared` and
`test_keep_rows_does_not_waive_what_waits_behind_the_stop`, in `tests/e2e/test_proven_tables.py`.

**Cost.** At cluster version 5, each restart or failover compares every table.

**Wrong guesses.** Comparing every seeded table. That would stop those that are meant to differ, though nothing had changed.
