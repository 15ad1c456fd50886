# A record that was made again took no version for an old one

**Found by** `test_so_are_they_if_etcd_has_forgotten_it_too`, once, on a loaded machine, in unreleased code.

**How it showed.** After `baton recover` had made etcd's record again, `WAIT FOR LSN` took a position of a history that no node had met.

**Cause.** By reading: the record notes such a history only from cluster version 6, and the version came from the records that the running nodes
remembered. A replica that had heard only a new cluster's first record, or had yet to enrol, gave none.

**Fix.** A version that no release of today serves at counts as the newest, as it does when a log is opened.

**Test.** That test, unchanged. Which of the two timings it met is not known.

**Cost.** None.
