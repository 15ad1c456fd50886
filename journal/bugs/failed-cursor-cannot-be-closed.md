# A failed cursor could not be closed

**Found by** an independent tester (a model).

**How it showed.** psycopg's `CLOSE` got 34000 after a handled error, and lost the transaction.

**Cause.** An error closed the portal, and a closed one had no name.

**Fix.** It keeps its name until it is closed. A `FETCH` meanwhile gets 55000.

**Test.** `tests/sql/cases/routines/signatures_and_cursors.case`.
