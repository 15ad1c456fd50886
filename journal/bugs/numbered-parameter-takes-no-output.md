# A numbered parameter could not take an output

**Found by** an independent tester (a model).

**How it showed.** `CALL p($1)` in a body got 42601.

**Cause.** Only a name counted as a variable.

**Fix.** So does a number.

**Test.** `tests/sql/cases/routines/numbered_output.case`.
