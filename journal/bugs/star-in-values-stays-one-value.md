# A star in VALUES stayed one value

**Found by** an independent tester (a model).

**How it showed.** `VALUES ('old', OLD.*), ('new', NEW.*)` stored each whole row as text.

**Cause.** Only an INSERT of one row expanded stars.

**Fix.** Every row of VALUES does, also beside DEFAULT.

**Test.** `tests/sql/cases/values/rows_as_values.case`.
