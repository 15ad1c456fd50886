# An extension could be dropped under its indexes

**Found by** an independent tester (a model).

**How it showed.** PostgreSQL refused the dump.

**Cause.** The operator classes are built in, so nothing tied an index to its extension.

**Fix.** The drop finds them by their kinds of part.

**Test.** `tests/sql/cases/schema/what_texts_depend_on.case`.
