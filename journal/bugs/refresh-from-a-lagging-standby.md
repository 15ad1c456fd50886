# A refresh from a lagging standby left out a table's changes

**Found by** an independent tester (a model).

**How it showed.** A table joined the publication, and a transaction wrote to it and to another. After a refresh from a PostgreSQL
standby that had received both but replayed neither, the subscriber applied half of that transaction.

**Cause.** A change from before the last listing, to a table that is not in it, is taken for that of a table that has left. The listing
was dated by `IDENTIFY_SYSTEM`, which on a standby gives what it has received.

**Fix.** `visible_position` asks a standby what it has replayed. That dates a listing, and also decides whether a standby is too far
behind to be asked for one.

**Test.** `test_a_refresh_from_a_lagging_standby_splits_no_transaction` in `tests/e2e/test_publishers_standbys.py`, which needs PostgreSQL 16 or later.
