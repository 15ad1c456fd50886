# A merged function's tables needed rights though it was never called

**Found by** an independent tester (a model).

**How it showed.** A clerk got 42501 for the other columns of a view, one of whose subqueries called a function over salaries.

**Cause.** A merged body's needs join the statement's, which are checked whatever planning leaves out.

**Fix.** A body that reads tables is not merged inside the subquery of an expression.

**Cost.** There such a function is called, as in 0.5.0, so no outer condition reaches its tables.

**Test.** `tests/sql/cases/routines/inlined.case`.
