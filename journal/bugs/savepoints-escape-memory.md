# Savepoints escaped the memory limit

**Found by** an independent tester (a model).

**How it showed.** 50,000 savepoints, each with a `SET LOCAL`, took a node of 64 MB to 471 MB.

**Cause.** Nothing refused a savepoint, and each keeps a copy of the settings.

**Fix.** Savepoints and copies of settings are counted by `heap::Kept`. The savepoint is what is refused, since settings are also copied
where nothing may throw. The first three levels are never refused.

**Test.** `test_savepoints_are_counted` in `tests/e2e/test_what_sessions_keep.py`.
