# Step 1 passed tables that cannot be followed

**Found by** an independent tester (a model).

**How it showed.** With `REPLICA IDENTITY FULL`, a generated column stopped updates on PostgreSQL 18, and `json` stopped the way
back.

**Cause.** The query knew neither of PostgreSQL's rules.

**Fix.** It lists both, and looks inside arrays, domains and composites.

**Test.** `test_the_first_step_lists_tables_that_have_no_way_back` in `tests/e2e/test_moving_in.py`.
