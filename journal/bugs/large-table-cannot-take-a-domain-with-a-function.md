# A large table could not take a domain

**Found by** an independent tester (a model).

**How it showed.** ALTER COLUMN TYPE got 0A000 at 700,000 rows.

**Cause.** The domain's test was marked immutable, so its scan was shared among cores, where no session is.

**Fix.** It runs in the session.

**Test.** `tests/e2e/test_domains.py`.
