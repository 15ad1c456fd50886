# A partition that was dropped here took rows that the publisher still had

**Found by** an independent tester (a model).

**How it showed.** By the manual's steps, with other bounds for a partition of the same name: `following`, with 0 rows of 50. Or with a second
subscription's rows in it.

**Cause.** A partition's namesake was taken to hold the same rows, and only the subscription whose publisher had dropped one took notice.

**Fix.** By [the design](../proven-tables.md), a partition that leaves on either side has the table compared, for each subscription that feeds it. So
does a table that is truncated or rewritten here, or whose columns take each other's names. The view tells so from the catalog, before the subscription has noticed.

**Test.** `test_partitions_of_one_name_may_have_other_bounds`, `test_a_drop_for_one_subscription_stops_the_other` and
`test_a_rewrite_here_is_compared`, in `tests/e2e/test_proven_tables.py`.

**Cost.** The comparison reads the table on both sides.

**Wrong guesses.** Refusing the drop. The manual has it done here first, so the subscriber cannot know yet whether the publisher will follow.
