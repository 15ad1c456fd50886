# `baton recover` failed, and the cluster opened all the same

**Found by** a model, reading the code.

**How it showed.** A voter died after the command had heard it. The command ended with status 1 and "Connection refused", yet the other two opened the cluster and gave
commits up. If the dead voter was among those named, they did so when it returned, up to 30 s after the failure.

**Cause.** The command told the voters one by one, and ended at the first that did not answer. Those that it had told kept its word.

**Fix.** A voter that is gone is passed over unless it was named. After any failure that follows a change to a voter, the command takes its word back and watches for 5 s, which outlasts a candidacy. If a primary opens, it
succeeds. Otherwise it says whether an election was held, and which voter it could not call off. Siblings: the list of nodes with other commits can no longer fail a recovery that has worked, and
every failure after the record was made again says that it was.

**Test.** `test_recover_succeeds_if_the_other_voters_can_open` and `test_a_recover_that_fails_leaves_the_cluster_shut`.

**Cost.** Such a failure takes 5 s longer. A voter that is frozen keeps the word for 30 s of running, and so do all of them if the command is killed.
