# A view's unread column needed EXECUTE

**Found by** an independent tester (a model).

**How it showed.** A reader that left the column out got 42501 if any index had its function.

**Cause.** The binder could not tell whether an index would answer for the call, so it assumed so.

**Fix.** The finished plan is searched for such calls in its key conditions and the predicates of its indexes. Listing the
functions of every index that it uses was rejected, since a scan may use one only because it is narrow.

A first version asked for every call that was left in the plan. But Baton's plans keep what PostgreSQL's drop, such as a branch
of `UNION ALL` that a constant rules out, so that refused queries which both had taken.

**Test.** `tests/sql/cases/roles/execute_in_views_and_policies.case` and `tests/e2e/test_asked_rights.py`.
