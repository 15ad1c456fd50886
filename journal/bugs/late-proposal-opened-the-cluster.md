# A killed `baton recover` still opened the cluster

**Found by** a model, while checking the claim that no program could fix it. The README listed it.

**How it showed.** The command was killed while the voters' proposal was on its way to etcd. When that arrived, the cluster opened and gave commits up.

**Cause.** The winner took the operator's word from the record. The argument for leaving it was that a sent request cannot be recalled. That is true, but the request only names a
candidate, which knows by then that the command has gone.

**Fix.** A candidate counts the disks that the record vouches for only while the operator's connection to it is open. Otherwise it needs an ordinary quorum, and the epoch is given up.

**Test.** `test_a_killed_recovers_late_proposal_opens_nothing`. The expected failure had asserted that etcd refuses the proposal, which nobody needs.

**Cost.** None.
