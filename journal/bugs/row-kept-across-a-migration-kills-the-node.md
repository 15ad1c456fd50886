# A row that was kept across a migration ended the node

**Found by** an independent tester (a model).

**How it showed.** `jsonb_populate_record(stored, ...)` after a DROP COLUMN took a number for a pointer.

**Cause.** A variable's record kept its old fields under the same type, and readers took them by position.

**Fix.** A variable knows the catalog of its rows, and is carried over to that of each statement that reads it, column by column. Matching by name was
rejected, since it cannot tell a rename from a drop and an add. Readers by position also check each field's type.

**Test.** `tests/sql/cases/values/rows_across_migrations.case`.
