# With the default options, a partition came or went with its rows unnoticed

**Found by** an independent tester (a model).

**How it showed.** A loaded partition was attached, or an old one dropped, and the subscriber said `following`. After the drop, a comparison found all
equal.

**Cause.** Without `publish_via_partition_root` each partition is a table of its own. One that joined was noticed only at its first change, and one
that had gone kept its last look.

**Fix.** `Roster` sets the publisher's list of tables against the subscription's, and stops once the stream has passed a difference that involves
rows. A Baton publisher marks a drop and a change of parent, and its list is also read every few seconds, for 0.6.0. The comparison lists a table that
is no longer published.

**Test.** `test_a_partition_that_joins_with_rows_stops_it` and `test_a_partition_that_goes_there_must_go_here`, in `tests/e2e/test_proven_tables.py`.

**Cost.** A second connection to a Baton publisher.

**Wrong guesses.** Stopping as soon as the look shows it. An operator who then dropped the table here would have met its waiting changes, with no
table for them.
