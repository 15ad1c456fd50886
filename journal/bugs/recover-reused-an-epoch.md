# `baton recover` used a lost epoch's number again

**Found by** an independent tester (a model).

**How it showed.** After etcd and two disks were lost, the new epoch had the number and the start of a lost one. An old token then saw other
rows than its exporter, and a replica joined the two histories.

**Cause.** A record that was made again went on from the best surviving log's epoch, and an epoch's number is taken to name one history.

**Fix.** It skips 1,000 to 3,000 epochs beyond any that a running node knows. The step is random, so that two recoveries from the same old disk differ too.
A number from the clock was set aside, since positions in SQL leave only 23 bits for the epoch. A random name in each epoch's record would be
exact, but changes the log, tokens and archives.

**Test.** `test_no_lost_epoch_is_used_again`.

**Cost.** That leaves room for about 4,000 such recoveries in a cluster's life.
