# A comment hid the rest of a DO block from the log

**Found by** an independent tester (a model).

**How it showed.** `DO $$ /* password */ BEGIN DELETE ...` was logged without the `DELETE`.

**Cause.** A body counted as one constant, which is cut at the word.

**Fix.** A body in plain or dollar quotes is read as statements, by the same rules.

**Test.** `tests/sql/parse/redact_test.cpp`.
