# ADD COLUMN broke a view with the star of a row

**Found by** an independent tester (a model).

**How it showed.** A view with `(f()).*` or `(t).*` got 42P17 once the table had another column.

**Cause.** Only the star of a FROM item was written out in stored text.

**Fix.** A row's is too. A view that an earlier release stored still has its star, so it makes that `ADD COLUMN` fail with 0A000 until it is replaced.

**Test.** `tests/sql/cases/schema/star_of_a_row.case`.
