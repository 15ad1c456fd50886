# A partition's row was not its table's

**Found by** an independent tester (a model).

**How it showed.** `net(NEW)` got 42883, and `NEW::entry` swapped debit and credit.

**Cause.** One row type became another only explicitly, and by position.

**Fix.** A partition's does so implicitly, and types with the same fields convert by name. Unrelated types still cast by position, where PostgreSQL
refuses, since stored views and dumps may have such casts.

**Test.** `tests/sql/cases/values/rows_as_values.case`.
