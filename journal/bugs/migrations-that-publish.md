# Migrations that published new tables deadlocked

**Found by** an independent tester (a model).

**How it showed.** Two transactions each created a table and added it to a publication of its own. One got 40P01.

**Cause.** `CREATE TABLE` shared one lock that every change to any publication took alone.

**Fix.** Only `FOR ALL TABLES` takes that. Other changes lock their publication's name. New publications still come one at a time, which keeps their limit exact.

**Test.** `tests/sql/cases/schema/publications_at_once.case`.
