# Two voters with the same damaged record shut the cluster

**Found by** `test_a_record_that_no_node_can_mend_makes_the_replica_copy_pages`, which failed once on a loaded machine.

**How it showed** The damaged primary handed over to the other damaged voter, and began to replace its data from it. That one
handed over in turn, and its folder did not open again. With one sound voter and two that counted as empty, the cluster
asked for `baton recover`. No commit was lost.

**Cause** There were three. Beacons did not say who was damaged, so such a voter could be the heir. A switchover stops counting
the third voter, and the feed took any follower that it did not count for one that it could spare, so that voter dropped its data
and its vote just before an election. And a running node has no need of log that it has replayed, but giving up the lead closes
its store, and opening reads all log since the checkpoint. The sound voter had been copied, and did not have the record either.

**Fix** A node that finds damaged log takes a checkpoint past it. Until then a primary does not hand over for damage, refuses a
switchover and replaces no damaged follower. No switchover goes to a damaged voter. No damaged follower is replaced during a
switchover, nor from a damaged primary while another voter is fit to lead. A primary does not hand over by itself on the word of a
beacon whose sender has since left its stream. The rules for counting votes are unchanged.

A copy still replaces the folder in place, so the cluster runs on two voters meanwhile. Damage that nobody has read yet can
still keep a second folder from opening at that time, and `baton recover` is then needed, as with two lost disks.

**Test** Four cases in `tests/cluster/protocol_test.cpp`, from `ADamagedPrimaryHandsOverOnceAndToTheSoundVoter` on,
`ADamagedFollowerKeepsItsDataWhileNoneMayBeReplaced` in `tests/replication/stream_test.cpp`, and
`tests/cluster/test_shared_damage.py`.

**Cost** A damaged primary leads for one checkpoint longer, and damaged replicas wait for their copies until it has handed
over. Beacons have one more field, within this release's protocol number. Speed was not measured.
