# An owner could truncate a table whose restore had not finished

**Found by** an independent tester (a model), as a lead.

**How it showed.** `TRUNCATE` succeeded before the table had its triggers, though `DELETE` was refused.

**Cause.** Only planned statements met the guard.

**Fix.** `TRUNCATE` meets it too. An owner can still alter or drop its table.

**Test.** `test_an_owner_cannot_truncate_a_half_restored_table`, in `tests/e2e/test_unfinished_restores.py`.
