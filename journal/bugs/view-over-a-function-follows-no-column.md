# A view over a function came to read another column

**Found by** an independent tester (a model).

**How it showed.** After two renames in a table, a view over a function of its rows gave the other column.

**Cause.** As in [the refresh](refresh-stores-garbage-after-a-type-change.md).

**Fix.** The same. A rename of such a field gets 0A000, where PostgreSQL follows it.

The first fix also noted the fields of views' row types. That made a view which reads rows of its own type depend on itself, so those are left out.

**Test.** `tests/sql/cases/schema/what_texts_depend_on.case`.
