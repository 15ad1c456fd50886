# After a restore, nobody could read a table whose policy reads a materialized view of it

**Found by** an independent tester (a model).

**How it showed.** Every query of the table got 55000, and so did the view's `REFRESH`.

**Cause.** Sessions share plans, so a plan has every policy, and planning refuses a view without rows.

**Fix.** Such a policy is bound as a call that raises the error, so only the roles that it binds meet it. PostgreSQL raises it for those even if the table is empty.

**Test.** `tests/sql/cases/schema/policy_over_unfilled_view.case`, and a schema in `tests/e2e/test_restore_order.py`.
