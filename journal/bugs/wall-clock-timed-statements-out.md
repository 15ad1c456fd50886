# A jump of the wall clock timed statements out

**Found by** an independent tester (a model).

**How it showed.** As a lead, from reading. With the clock set ahead during a statement, its reply's wait for saved log
ended at once with 57014.

**Cause.** What was left of `statement_timeout` was worked out from the wall clock.

**Fix.** The wait has a limit of its own, on the monotonic clock.

**Test.** `tests/cluster/test_wall_clock.py`.

**Cost.** None.
