# A restore opened a new public schema to everyone, and refused definitions that name relations

**Found by** an independent tester (a model), and by `test_a_random_database_comes_back` once it drew more kinds of rules.

**How it showed.** After `DROP SCHEMA public; CREATE SCHEMA public`, a dump and restore let every role use that schema. A dump
with an index that named a view, or a generated column that named a later table, was refused.

**Cause.** A schema with no grants of its own was taken to need none, but the target's `public` starts open. Only defaults and
checks waited for the relations that they name.

**Fix.** Such a `public` is closed, for older dumps too. Such an index is built after the views. Such a generated column, and those
after it, are added once all tables exist, with empty views standing in for the real ones.

That left out [what names an index](dump-that-named-an-index.md).

**Test.** `test_a_public_schema_that_was_made_anew_stays_closed` and `test_indexes_and_generated_columns_may_name_any_table_or_view`,
in `tests/e2e/test_dump_fidelity.py`.

**Cost.** Such indexes are built one at a time. Not measured.
