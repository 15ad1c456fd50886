# A view lost the aliases of a function's columns

**Found by** the test of going back to 0.4.0.

**How it showed.** `SELECT debit FROM entry() e(credit, debit)` read the other column once it was a view. Most aliases got 0A000.

**Cause.** The stored text had the call's alias without its list.

**Fix.** It has both. A view that was stored so must be made again.

**Test.** `tests/sql/cases/schema/aliases_of_a_function.case`.
