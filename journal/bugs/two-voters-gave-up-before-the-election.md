# Two voters gave up their pages before the third had won

**Found by** `test_two_whose_pages_are_older_are_both_copied`, once, on a busy machine. 0.5.0 has the same code.

**How it showed.** After an upgrade from 0.4.0, two voters found that their pages lacked log, and restarted to take copies. The third never won its
election, and the cluster said that two disks were empty or old. Nothing was lost, but it needed an operator.

**Cause.** A node gave its pages up once they differed from those of the node that it followed. That is whoever the record names, which may be
a candidate, or the primary from before the restart. A folder that is given up votes with an empty log, and nobody can win beside two of those.

**Fix.** A node with such proof stays on probation for good, and keeps its log and its vote until it or the node that it follows has won.
The winner's log may reach it first and not fit its pages. It then takes a copy too, where a node without proof stays shut.

**Test.** `test_two_whose_pages_are_older_keep_their_votes_until_the_third_has_won` and the one after it, in `tests/cluster/test_probation.py`.
They hold the election's write to etcd until the nodes have their proof.

**Not fixed.** An election that comes while both folders are shut [still needs `baton recover`](../../docs/known-issues.md#nodes). The primary may restart then.
Or the two may win in turn and each give up, which showed in one of two runs in which one of them had led before the upgrade. A winner with proof would have to hand over to the voter
with the newer pages, and the two take their copies one at a time. That changes the protocol, and needs a model first.
