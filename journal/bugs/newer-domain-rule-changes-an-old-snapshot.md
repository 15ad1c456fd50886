# A domain's newer rule changed an old snapshot

**Found by** an independent tester (a model).

**How it showed.** After ALTER DOMAIN ADD CHECK, a running report got 23514, or lost a row.

**Cause.** Checks took the newest catalog.

**Fix.** They take the statement's. Writers had relied on the newest for domains inside composites, so they now get 40001 for those too.

**Test.** `tests/sql/cases/values/domains_and_snapshots.case`.
