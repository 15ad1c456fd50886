# The check skipped materialized views

**Found by** an independent tester (a model).

**How it showed.** `baton check` found no damage in a view whose index was stale.

**Cause.** It listed only ordinary tables.

**Fix.** It lists both.

**Test.** `tests/e2e/test_check_covers_all.py`.
