# With page servers, a cut-off replica failed its reads

**Found by** an independent tester (a model).

**How it showed.** A read of an uncached leaf that had changed since the cut waited 30 s, and got 58030, with every page server up.

**Cause.** Lenders have only the newest copy, which a replica may not use before it has replayed that far, and it got no log.

**Fix.** Between its tries at following, it takes saved log from a page server, by the call that `baton recover` uses. It never cuts its log, and takes none of an epoch that it has not heard of.
It does so when a loan is waiting, and otherwise once it is 64 MiB behind, before the servers let that log go. In the second case it stops before any floor that would end one of its snapshots.
Using the newer page under the old snapshot was set aside: its old parent may not know of a split, and cleanup may have taken versions.

**Test.** `tests/cluster/test_cut_off_borrower.py`.

**Cost.** Such a read waits up to about 2 s. Once the replica's lease has lapsed, the log that it takes ends old snapshots with 40001. A replica that has no room for log, or must first cut its own, still gets 58030.

**Later.** A tester (a model) found that a replica which stalled while it took log kept that server from giving any to others, since donations took turns. Four now run at once, so it takes four stalled replicas.
