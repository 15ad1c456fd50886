# Idle sessions keep old catalogs, past `memory` (open)

**Found by** a review (a model) of the limit on definitions.

**How it showed.** With `memory = "64MB"` and 10,000 enum labels, 250 sessions each changed a comment and went idle. The
node reached 294 MB, where 141 is promised.

**Cause.** A session keeps the catalog of its last statement, through `catalog::Session`, `Environment`, `Identity` and the
plans of its prepared statements. Versions share their tables, but each has its own lookup maps, rights and enums.

**Fix.** None, and none was built. Refusing schema changes would hold up migrations behind idle connections, and cannot bind a
replica. Letting go when idle needs `Identity` and `Prepared` to work without a catalog. Until then, a statement in each
session frees its copy, unless a prepared statement's plan has it, and so does `idle_session_timeout`.

**Test.** `tests/known_issues/test_old_catalogs.py`, which is expected to fail.

**Cost.** None.
