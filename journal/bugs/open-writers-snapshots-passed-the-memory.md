# Open writers' snapshots passed the memory

**Found by** an independent tester (a model).

**How it showed.** 9,900 open REPEATABLE READ writers took 912 MB, where 664 are allowed.

**Cause.** Each snapshot had its own list of all the unfinished IDs.

**Fix.** `IdList` shares all but the newest 256 among copies, in parts of 128. A bitmap was passed over, since it grows with the commits in between.

**Test.** `test_many_open_transactions.py::test_snapshots_share_their_lists_of_open_writers`, and `IdList` in `tests/txn`.

**Cost.** With over 256 open writers, the end of an old one copies a part and the list of parts. That was not timed.
