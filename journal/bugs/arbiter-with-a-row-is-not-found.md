# ON CONFLICT did not find an index whose predicate has a ROW

**Found by** an independent tester (a model).

**How it showed.** The index's own predicate got 42P10, if the statement had another `ROW(...)` before it.

**Cause.** Expressions were compared with their modifiers. A record's is the number of its shape in one statement.

**Fix.** That one is left out of the comparison.

**Test.** `tests/sql/cases/values/arbiter_with_a_row.case`.
