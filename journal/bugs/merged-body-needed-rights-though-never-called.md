# A merged function's tables needed rights though it was never called

**Found by** an independent tester (a model).

**How it showed.** A clerk got 42501 for the other columns of a view, one of whose subqueries called a function over salaries.

**Cause.** A merged body's needs join the statement's, which are checked whatever planning leaves out.

**Fix.** A body is merged only for a role that may read its tables, and the plan is then that role's own.

**Failed first.** Merging no body inside the subquery of an expression, as the report proposed. A second tester showed a lookup of 1 ms that then took over 15 s, and an unread CTE that was still refused.

**Cost.** Sessions of different roles no longer share such a plan.

**Test.** `tests/sql/cases/routines/inlined.case`.
