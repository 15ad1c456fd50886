# An exclusion constraint's error had no schema and no keys

**Found by** an independent tester (a model).

**How it showed.** A program could not tell which booking stood in the way.

**Cause.** The check saw only encoded keys, and made its own error.

**Fix.** It reads the other row, and its error is made with those of the other constraints. So the detail is also hidden from a
role that may not read the table.

**Test.** `tests/e2e/test_exclusion_errors.py`.
