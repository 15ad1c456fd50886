# A view's hidden rows showed through errors

**Found by** an independent tester (a model).

**How it showed.** A reader found a hidden card number, digit by digit, from whether `CASE WHEN starts_with(pan, ...)
THEN 1 / (SELECT 0) = 1 END` failed. A view that hid rows by unnesting an empty array printed them in a cast's error.

**Cause.** A part that can fail counted as harmless if it read no column, though whether it is reached depends on the
row. And a set-returning call did not count as a step that hides rows.

**Fix.** Such a call now hides rows as a filter does. In a view of one table, every condition with a part that can fail
runs after the view's own. In other views, it stays above the view if the part is under `CASE`, `COALESCE`, `AND` or
`OR`. Otherwise it may still choose an index, but the part is first evaluated once, before any row is read. That closes
the sibling in which one condition guards the next, or a join's first table guards the key of the second.

**Test.** `tests/sql/cases/roles/hidden_rows_and_errors.case`.

**Cost.** Over a view with a join, `a = 1 OR b > now() - $1` is tested after the join, and `id = 1 / $1` fails for zero
even if no row would have reached it. Not measured.
