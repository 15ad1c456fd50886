# A table that joined again was not copied

**Found by** an independent tester (a model).

**How it showed.** It had only the changes since it rejoined.

**Cause.** The [fix for tables that leave](refresh-drops-waiting-changes.md) kept the start of one whose copy was ahead of the
stream, so it passed for a member.

**Fix.** A departure is stored apart from a start.

**Test.** `test_a_table_that_joins_again_is_copied_again`, `test_naming_the_older_publication_until_it_has_caught_up` in
`tests/e2e/test_changing_subscriptions.py`.
