# Going back to 0.4.0 left an index stale

**Found by** an independent tester (a model).

**How it showed.** The new program rebuilt an index at cluster version 4. After going back, lookups missed rows. A view of a function's composite column, and a function
overloaded on a domain, failed there too.

**Cause.** The two releases give other keys for a few expressions, and each trusted the other's.

**Fix.** Until the version is raised, such an index is stored as postponed, with its true state in bytes that 0.4.0 does not read. So 0.4.0 neither reads
it nor keeps it, and builds its own. The new release's planner likewise skips one without that mark. The two definitions get 0A000 until then. That also refused `SELECT *`, which 0.4.0 takes, and failed the test of a rolling upgrade.
So until then a view's star gives the composite's fields, as in 0.4.0, with a warning.
Keeping the old results until version 5 lost: they are wrong answers, and the raise itself would have left every such index stale until its rebuild.

**Test.** `tests/e2e/test_definitions_across_releases.py`.
