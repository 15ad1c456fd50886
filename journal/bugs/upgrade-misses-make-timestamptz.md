# The upgrade missed make_timestamptz

**Found by** an independent tester (a model).

**How it showed.** An index from 0.3.0 with the zone MSK found none of 300 rows.

**Cause.** The correction knew only `AT TIME ZONE`.

**Fix.** Shapes have a format 5, with a correction for it, and for keys that users' functions computed under a session's settings. A table gets that
format only from the upgrade, and only at cluster version 5. Replicas do not wait for these corrections, since their primary may be a 0.4.0 that never
makes them.

**Test.** `test_what_the_last_upgrade_missed_is_mended` in `tests/formats/test_upgrade.py`.
