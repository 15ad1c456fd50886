# Changes reached a table that was never copied

**Found by** an independent tester (a model).

**How it showed.** A table was published by mistake and taken out again. Its DELETE emptied the subscriber's own table of that
name.

**Cause.** The [fix for tables that leave](refresh-drops-waiting-changes.md) took every unlisted table for one that had been
followed.

**Fix.** Only a stored departure, or a followed table above or below it, lets such a change in.

**Test.** `test_the_rest_go_on_without_a_table_that_cannot_be_copied`, `test_a_table_that_never_joined_keeps_its_own_rows` in
`tests/e2e/test_changing_subscriptions.py`.
