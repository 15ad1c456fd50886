# A killed `baton recover` left its word with the voters

**Found by** a model, in the cost of [an earlier fix](recover-failed-and-the-cluster-opened.md).

**How it showed.** The command waited for etcd, and was interrupted. If etcd came back within 30 s, the cluster opened, and gave commits up.

**Cause.** Only the command took its word back.

**Fix.** It keeps its connection to each voter, and the word ends with that. A voter or command of 0.4.0 behaves as before.

**Left.** A proposal that had been sent [still opened the cluster](late-proposal-opened-the-cluster.md).

**Test.** `test_the_word_of_a_killed_recover_ends_with_it`.

**Cost.** If those connections break, the command fails and must be run again.
