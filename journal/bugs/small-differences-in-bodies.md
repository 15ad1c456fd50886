# Small differences in bodies

**Found by** an independent tester (a model).

**How it showed.** Seven cases differed from PostgreSQL.

**Cause.** Each had its own.

**Fix.** `plpgsql.check_asserts` works, a field takes an output, `ALIAS FOR $0` gets 0A000, and a `BEFORE` trigger's `WHEN` cannot read a new
generated column. `PG_CONTEXT` has every running body, a domain's error has `PG_DATATYPE_NAME`, and a set that has run out is NULL.

**Test.** In `tests/sql/cases/routines`: `outputs_and_asserts.case`, `signatures_and_cursors.case`, `diagnostics_of_callers.case` and
`sets_in_select_lists.case`.
