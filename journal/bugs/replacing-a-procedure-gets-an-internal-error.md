# Replacing a procedure got XX000

**Found by** an independent tester (a model).

**How it showed.** An input and an output had become one `INOUT` parameter.

**Cause.** Old and new parameters were paired by position, outputs included.

**Fix.** Only inputs are paired.

**Test.** `tests/sql/cases/routines/signatures_and_cursors.case`.
