# A loop's query kept an earlier round's setting

**Found by** an independent tester (a model).

**How it showed.** `current_setting()` in a loop's query gave its second row's value for all later rows. A cursor cast
times in the zone of its `DECLARE`.

**Cause.** It looked as if rows were computed ahead, but they were not. A call with constant arguments was kept for the
whole run, and a run had its own copy of the zone.

**Fix.** A query that finds the settings changed between two batches takes the new ones, and keeps no call's value from
then on.

**Test.** `tests/sql/cases/routines/cursors_run_as_fetched.case`.
