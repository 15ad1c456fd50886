# Small differences in bodies

**Found by** an independent tester (a model).

**How it showed.** Seven cases differed from PostgreSQL.

**Cause.** Each had its own.

**Fix.** `plpgsql.check_asserts` works, a field takes an output, `ALIAS FOR $0` gets 0A000, and a `BEFORE` trigger's `WHEN` cannot read a new
generated column. `PG_CONTEXT`, `PG_DATATYPE_NAME` and a set that has run out are still open.

**Test.** `tests/sql/cases/routines/outputs_and_asserts.case` and `tests/sql/cases/routines/signatures_and_cursors.case`.
