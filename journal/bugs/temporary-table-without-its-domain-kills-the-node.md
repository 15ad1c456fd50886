# A temporary table without its domain ended the node

**Found by** an independent tester (a model).

**How it showed.** An INSERT that left out a column aborted the node, once another session had dropped the column's domain, or under an imported
snapshot that was older than the domain.

**Cause.** `default_of` took the domain for granted, and a check took a missing domain for one with no rules.

**Fix.** Both give 42704. A check first looks in the newest catalog, for the sake of an imported snapshot.

**Test.** `tests/sql/cases/values/domains_and_snapshots.case`.
