# A renamed label changed a stored ROW

**Found by** an independent tester (a model).

**How it showed.** After two labels swapped names, a default with `ROW('debit', 5)` gave the other one.

**Cause.** The field stayed text, so no label was recorded.

**Fix.** It gets its type when the ROW is bound.

**Test.** `tests/sql/cases/values/rows_as_values.case`.
