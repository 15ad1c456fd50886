# Three more routes round the stops of a stream

**Found by** an independent tester (a model).

**How it showed.** A write after a publication was renamed and dropped was skipped. Remaking two publications stopped an idle
stream. A column that was dropped and added kept its old values on a subscriber.

**Cause.** A drop was logged under the last name only. Making one publication counted as a write for the other. Only changes of
type counted as rewrites.

**Fix.** A drop is logged under the first name too, commits that name publications pass, and a column that takes a name within one
statement is a rewrite. In two statements it is not, since a dropped column keeps no name.

**Test.** `test_a_write_after_a_rename_and_a_drop_is_not_skipped`, `test_two_publications_can_be_made_again`,
`test_a_replaced_column_is_followed_or_stops_the_subscription` in `tests/e2e/test_changing_subscriptions.py`.
