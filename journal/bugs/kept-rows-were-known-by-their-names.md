# Kept rows were known by their columns' names

**Found by** independent testers (models), who broke three earlier fixes. Release 0.4.0 has the first fault.

**How it showed.** A row variable brought a dropped column's value back into a new column of its name. A row shifted when it was
kept as text, or assigned to a variable of another table. A copy's row lost a value after another session's change. And a body
that had dropped a column got 40001 on every try for a row of a partition, or of the renamed table.

**Cause.** Three guesses. A record with a table's former column names was taken for its row. A column with another's name got
its value. And a change counted as the body's own if an `ALTER` had named the table. Reading a variable also changed it.

**Fix.** Each is now a fact. A record variable knows the table whose columns it was read from, and a field only ever follows its
own column. Own changes are noted where a shape is saved, and after them everything goes as in PostgreSQL. A variable stays as
it was set, and a later statement reads a copy. Where another session's change leaves a field's place in doubt, the statement gets 40001.

**Rejected.** Letting every record follow its table would shift `INSERT INTO copy VALUES (r.*)`. A mark inside the value does not
outlast `r.*` or text.

**Wrong guess.** The open test wanted a row's text to keep its fields across the body's own change. PostgreSQL 18 reads it by
position, as Baton does, and 15 gave an error. So only another session's change is tested there.

A row that returns to an older statement loses a new column's value, which is noted so that it cannot be stored later. The first note was kept by the
outermost body, so `SELECT put(take(1))` had none. It is now the transaction's.

**Cost.** Some calls that a guess happened to get right now get 40001 during a migration.

**Test.** `tests/sql/cases/values/rows_in_doubt.case`, `tests/e2e/test_reloaded_rows.py`, and the generator
`tests/differential/test_kept_rows.py`. That one avoids three places where PostgreSQL contradicts itself after a body's own change:
a variable that is set again, a new column's default, and a new type.
