# An index answered for a revoked function

**Found by** an independent tester (a model).

**How it showed.** `WHERE score(id) = 70` needed no `EXECUTE` if an index had the expression.

**Cause.** The right was checked only at a call.

**Fix.** A statement lists its functions, and they are checked with its tables. Those of policies are left to their
calls, since a plan has every role's policies.

The first fix listed all of a view's functions, and so refused a reader that left out the one column that called a
closed function. Now [the plan decides](unread-column-needs-execute.md).

**Test.** `tests/sql/cases/roles/execute.case`.
