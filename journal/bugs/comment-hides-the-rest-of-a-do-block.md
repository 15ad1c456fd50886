# A comment hid the rest of a DO block from the log

**Found by** an independent tester (a model).

**How it showed.** `DO $$ /* password */ BEGIN DELETE ...` was logged without the `DELETE`.

**Cause.** A body counted as one constant, which is cut at the word.

**Fix.** A body in plain or dollar quotes is read as statements, by the same rules. So is one in `E'...'` that escapes only
backslashes, as drivers write it. Any other escape could stand for a quote, so such a body is still cut at the word.

**Test.** `tests/sql/parse/redact_test.cpp`.
