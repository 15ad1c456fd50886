# A function in SQL gave PL/pgSQL's error for a wider row

**Found by** the generator of changes under dependents.

**How it showed.** A body that had come to give one column too many got 42804, where PostgreSQL gives 42P13.

**Cause.** Both languages share the check.

**Fix.** Its SQLSTATE goes by the language. A caller who also lacks a privilege gets 42501 first, unlike in PostgreSQL, so the generator grants that.

**Test.** `tests/sql/cases/routines/result_of_another_width.case`.
