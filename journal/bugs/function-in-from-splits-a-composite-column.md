# A function in FROM split a composite column

**Found by** an independent tester (a model).

**How it showed.** `SELECT * FROM open_shipments()` gave the fields of `dest` as columns, and an INSERT stored a zip code as the fee.

**Cause.** Every column of a row type was taken apart, which is meant for `unnest`.

**Fix.** Only a call that gives its row as one value is. That broke the views of 0.4.0 that name the split fields, and with them every
dump, so inside a view such a name still finds its field.

**Test.** `tests/sql/cases/values/rows_as_values.case`.
