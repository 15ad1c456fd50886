# A view kept a column from being renamed

**Found by** an independent tester (a model).

**How it showed.** `RENAME COLUMN` got 0A000 under a view with `(f()).*`, where 0.4.0 and PostgreSQL allow it.

**Cause.** Stored text takes a row's fields by name. Since such uses are known, any renaming of them was refused.

**Fix.** A view's text is rewritten for fields as it is for a table's columns. An old view's star is written out first. As for any
renaming, the view is then bound again, and the statement gets 0A000 unless it means the same. Other definitions are checked before any view
is rewritten: one that reads such a view could not be bound in between, and would have passed for unconcerned.

**Test.** `tests/sql/cases/schema/views_follow_fields.case`, and `test_an_old_view_with_a_rows_star_follows_a_rename` in `tests/e2e/test_definitions_across_releases.py`.
