# pg_dump put a domain before its sequence

**Found by** an independent tester (a model).

**How it showed.** `pg_restore` could not make a domain or function whose default names a sequence.

**Cause.** `pg_depend` lacked those rows.

**Fix.** It has them.

**Test.** `tests/sql/cases/schema/what_texts_depend_on.case`.
