# Two histories with one epoch's number were taken for one

**Found by** an independent tester (a model).

**How it showed.** The folders of all three voters and of etcd were put back to older images, while a replica with later commits was down.
The voters elected again. The replica returned and objected, and after the `baton recover` that the status asked for, it replaced its data
without a word. All three voters marked their own data as damaged.

**Cause.** Nothing that was left knew that the epoch's number had been used, so it was given out again, at the same position. Logs were compared by
those two alone. The replica asked for log from the middle of a record, which the primary and then its voters took for damage.

**Fix.** Each start of a primary draws a random nonce. It is in the epoch's first record and in the control file, and is part of every comparison:
of a follower's history with its primary's, of log that is lent or rescued, of a borrowed page's position, and of a snapshot's token. The replica now keeps its commits and says
so. Skipping a random count of numbers at such elections was set aside: positions in SQL are computed from the number, which leaves it 24 bits, so collisions would stay likely.

**Test.** `tests/cluster/test_reused_epoch.py`, and `History.TwoPrimariesThatWereGivenOneNumberShareNothingOfThatEpoch`.

**Cost.** An epoch's record has 17 more bytes, its entry in the control file 8, and a token 11 more characters. Older epochs have no nonce, and are compared as before. A primary that is
put back together with its memory goes on in its old epoch, which no nonce shows.
