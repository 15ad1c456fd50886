# A regclass could not start with the database

**Found by** an independent tester (a model).

**How it showed.** Such a literal got 0A000, though the same text in a column was read.

**Cause.** The binder reads literals itself, and does not know the database.

**Fix.** It asks the session.

**Test.** `tests/sql/cases/routines/signatures_and_cursors.case`.
