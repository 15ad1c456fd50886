# An older transaction skipped a domain's rule

**Found by** an independent tester (a model).

**How it showed.** A REPEATABLE READ transaction made a table with a domain that had gained a rule since its snapshot, and committed a value that
broke it.

**Cause.** The definition used the newest catalog, and the write used the snapshot's.

**Fix.** A permanent definition gets 40001 if any type that it reaches has changed since the snapshot. A write gets it if the rules of any domain that
its table reaches have. The old test of that knew only a column's own domain, and not one inside a composite.

**Test.** `tests/sql/cases/values/domains_and_snapshots.case`.
