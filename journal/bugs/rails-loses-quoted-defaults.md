# Rails lost quoted defaults

**Found by** an independent tester (a model).

**How it showed.** `pg_get_expr` gave `'pending'`, where PostgreSQL gives `'pending'::character varying`. Rails took that for no default, and stored NULL.

**Cause.** Definitions were shown as they were written.

**Fix.** They are [shown as PostgreSQL shows them](../shown-expressions.md).

**Test.** `tests/sql/cases/schema/shown_expressions.case` and `tests/differential/test_shown_expressions.py`.
