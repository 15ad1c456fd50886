# An enum parameter was read with newer labels than the snapshot's

**Found by** an independent tester (a model).

**How it showed.** After two labels were renamed, `state = $1` and the same literal gave different rows in one
REPEATABLE READ transaction. A SCROLL cursor printed the newest labels.

**Cause.** Outside a running query, functions saw the newest catalog.

**Fix.** Bind reads parameters that name labels or objects with the transaction's catalog, and stored rows are
printed with their query's. Under READ COMMITTED a statement reads text by the newest labels only if none of
its own has been renamed.

**Test.** `tests/pgwire/stale_shape_test.cpp`, `AParameterHasTheLabelsOfItsSnapshot`, and
`tests/sql/cases/schema/older_transactions.case`.

**Cost.** None.
