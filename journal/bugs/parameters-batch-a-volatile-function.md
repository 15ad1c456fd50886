# With a parameter, a volatile function ran for a batch before any row was written

**Found by** an independent tester (a model).

**How it showed.** `INSERT INTO invoices SELECT next_no(), id ... WHERE day = $1` gave 200 invoices 8 numbers.

**Cause.** A plan for one run's values copied its statement member by member, and left out that it calls a user's
function.

**Fix.** All of a statement that can be copied is one struct, `StatementParts`, which is copied whole.

**Test.** `tests/sql/cases/routines/row_by_row.case`.
