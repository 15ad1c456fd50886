# Publications and subscriptions stored new forms at cluster version 4

**Found by** a review of the changes since 0.4.0 (by a model).

**How it showed.** It did not, since 0.4.0 reads past them. But a cluster that may still go back must store only that release's
forms.

**Cause.** Four fixes had added to rows: a publication's position, a subscription's stop for lost commits, where to resend from,
and tables that had left.

**Fix.** Each now waits for version 5, and has a stand-in. A publication's age is the ID of its row's last writer, which also
dates those that earlier releases made. The stop is stored as a timeline that no publisher has, so 0.4.0 keeps to it too. The
last transaction is resent from the slot's own position, if the publications have been the same since then.

Tables that have left are kept in the primary's memory. A new primary cannot tell their waiting changes from those of a table
that never joined, so it stops at them. Keeping such a table's old row was set aside: one that joined again would not be copied.

**Test.** `tests/cluster/test_streams_before_version_5.py`, and `tests/stream/progress_test.cpp` for the bytes.

**Cost.** At version 4, a transaction that began after a publication's maker, but committed before it, does not count as older.
