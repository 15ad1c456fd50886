# Transaction IDs went back though the clock was right

**Found by** a model. The README listed it.

**How it showed.** After two quick restores, a third that lacked their notes gave lower IDs than the second. So did one that followed a recovery of a restored
cluster, or a new record in etcd. An outbox's poller would miss every new row.

**Cause.** A restore with no witness goes by the calendar, and those jumps had taken IDs ahead of it.

**Fix.** A jump [stops at the calendar](../ids-behind-the-calendar.md), unless a known ID shows that the clock is wrong. No ID is shown before the calendar has reached it.

**Test.** `tests/e2e/test_skipped_ids.py`, `tests/cluster/test_ids_and_the_calendar.py`, and a random run of every kind of loss in `tests/txn/id_jumps_test.cpp`.

**Cost.** The first ID after a loss may wait a few seconds.
