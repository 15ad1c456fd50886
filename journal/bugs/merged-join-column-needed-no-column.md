# A grant on a column did not cover it as the merged column of a join

**Found by** `sql_test`, which crashed once the upgrade looked up each column that a query reads.

**How it showed.** A role with `SELECT` on some columns got 42501 for such a column after `FULL JOIN ... USING`.

**Cause.** A merged column that is computed has no origin, yet it kept one side's need, and so asked for column 65,535.

**Fix.** It needs nothing, since the join has already asked for both sides.

**Test.** `tests/sql/cases/roles/tables.case`.

**Cost.** None.
