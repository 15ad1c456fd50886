# A Baton publisher at cluster version 5 hid changes

**Found by** an independent tester (a model).

**How it showed.** A new column's default went unchecked, a partition was detached, changed and attached unnoticed, and after `raise-version` a
replica's subscriber went on ignoring markers.

**Cause.** Such a publisher has no markers, and its catalog no stamps. Whether it had markers was asked once for each connection.

**Fix.** A new column there has the table compared. `baton_partition_changes()` counts attaches and detaches, and each must be explained. Markers are
asked for at each look until they are there. Release 0.5.0 itself still leaves no trace of a change that is undone.

**Test.** `test_a_publisher_at_version_5_hides_no_change`, in `tests/e2e/test_proven_tables.py`.
