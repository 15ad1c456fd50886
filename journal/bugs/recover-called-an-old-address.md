# `baton recover` failed, and still took effect

**Found by** `tests/cluster/test_returning_tail.py`, in a loaded run of the suite.

**How it showed.** Once under load the command exited with 1, and the cluster opened all the same.

**Cause.** It read the nodes' addresses once, at its start, but heard nodes that enrolled later. It vouched to the first
voter, and then called another at the port of its former process.

**Fix.** It reads the addresses again whenever it hears the nodes. A voter that dies between two of those calls can
still leave the command failed and the cluster open.

**Test.** `test_recover_reaches_a_voter_that_starts_while_it_runs`.

**Cost.** One more read of etcd.
