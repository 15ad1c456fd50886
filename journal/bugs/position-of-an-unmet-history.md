# `WAIT FOR LSN` took a position of a history that nobody had met

**Found by** a model. The README listed it.

**How it showed.** The voters opened on old disks, took commits, and lost their disks. After `baton recover` from a replica that had been down
throughout, a wait for one of those commits' positions succeeded, though the commit was gone.

**Cause.** A recovery refused positions from where the logs had parted only if some node had seen both.

**Fix.** An election without a trusted majority [notes in the record where it starts](../positions-after-a-loss.md#a-history-that-nobody-met). A recovery refuses positions from
the lowest start of any epoch that its log has not met.

**Test.** `tests/cluster/test_positions_of_two_histories.py` and `unproven_starts_test.cpp`.

**Cost.** The surviving history's own positions from there on are refused too, since the numbers are the same.
