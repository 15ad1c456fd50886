# Columns from JSON and parameters skipped their domains

**Found by** an independent tester (a model).

**How it showed.** `jsonb_to_record(...) AS r(amount cents)` and `PREPARE pay(cents)` took -900.

**Cause.** `coerce` dropped the domain, and each caller had to remember a second function.

**Fix.** `coerce` checks it, and the second function has gone.

**Test.** `tests/sql/cases/values/domains_in_functions.case`.
