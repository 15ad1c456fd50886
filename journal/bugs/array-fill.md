# array_fill took NULL for a length

**Found by** an independent tester (a model).

**How it showed.** It gave `{}` for NULL lengths, and with lower bounds got 42883.

**Cause.** A NULL was read as zero, and the second form was missing.

**Fix.** Both forms give PostgreSQL's answers and errors.

**Test.** `tests/sql/cases/types/array_fill.case`.

**Cost.** None.
