# A grouped subquery was refused when it was used again

**Found by** an independent tester (a model).

**How it showed.** With `GROUP BY (SELECT ...)`, the same subquery inside a larger target, in `HAVING` or in
`GROUPING()` got 42803.

**Cause.** Bound subqueries were equal only to themselves, and only a whole target was matched by its text.

**Fix.** In a grouped query, subqueries with the text of one in `GROUP BY` share a number, by which they compare equal.
The error for an ungrouped column is kept back, and raised only if no key takes the subquery's place.

**Test.** `tests/sql/cases/binding/grouped_subqueries.case`.

**Cost.** None. The two must be written alike, down to how they qualify a column.
