# A crash during `recover` made kept commits look given up

**Found by** an independent tester (a model).

**How it showed.** A voter took a replica's log, became a candidate and crashed. After the next `recover` every payment
was there, but their positions got 55000.

**Cause.** It had yet to note that the log was saved. With an epoch used up, all log after its saved position counted as
in doubt.

**Fix.** It notes each piece as saved before it takes the next.

**Test.** `test_a_crash_just_after_a_fetch_puts_no_fetched_commit_in_doubt` in
`tests/cluster/test_recover_hears_all.py`.
