# A statement missed the table that it had made

**Found by** an independent tester (a model).

**How it showed.** `has_table_privilege(make(), 'select')` and the table's size were NULL.

**Cause.** The name was found in the catalog that the function had left, and its OID looked up in the statement's.

**Fix.** Every function that describes an object uses the former. A new table's size is taken through a new view.

**Test.** `tests/sql/cases/routines/shapes_beside_changes.case`.
