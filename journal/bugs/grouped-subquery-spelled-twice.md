# A grouped subquery had to be written as in GROUP BY

**Found by** an independent tester (a model).

**How it showed.** With `max(id)` in the select list's subquery and `max(u.id)` in that of GROUP BY, the query got 42803.

**Cause.** Subqueries were compared by their text.

**Fix.** The text is now made after binding, with the column that each name found in place of the name.

**Left.** Other spellings, such as a table with and without its schema, still counted as different, until [bound trees were compared](one-key-in-two-spellings.md).

**Test.** `tests/sql/cases/values/grouped_subqueries_by_column.case`.
