# IS NULL ignored the fields of some rows

**Found by** an independent tester (a model).

**How it showed.** A row from `lag` or from an array was NULL only if it was absent, and `IS NOT NULL` passed one with
NULL fields.

**Cause.** The binder tested the fields only of a row whose shape it knew.

**Fix.** Any other row has its fields tested as the statement runs. Window functions also keep a row's shape, so
`(lag(t) OVER w).amount` binds.

**Test.** `tests/sql/cases/binding/null_rows.case`.

**Cost.** None.
