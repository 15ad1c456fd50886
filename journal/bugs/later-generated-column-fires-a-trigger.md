# A later generated column fired a trigger

**Found by** an independent tester (a model).

**How it showed.** With `WHEN (OLD.* IS DISTINCT FROM NEW.*)`, a BEFORE trigger fired for unchanged rows once the table
had gained a generated column.

**Cause.** Such a column was NULL in NEW for the condition too.

**Fix.** It has its old value there, as in PostgreSQL.

**Test.** `tests/sql/cases/routines/condition_and_later_generated_column.case`.
