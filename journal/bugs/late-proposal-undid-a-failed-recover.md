# A late proposal opened the cluster after `baton recover` had failed

**Found by** an independent tester (a model).

**How it showed.** The nodes of a shut cluster, but not the operator's machine, were cut off from etcd. `baton recover` failed with "No commit has been given up."
Twelve seconds after the network healed, the cluster opened without a saved commit.

**Cause.** A voter's proposal of a new record carries the operator's word. One had been written to a socket, and the kernel delivered it after the voter had given up on it
and had been called off. The command looked only at the record as it then was.

**Fix.** After calling the voters off, the command writes the record again unchanged, by compare-and-swap. Every earlier proposal names the old revision, and fails. To the nodes this is a newer record of
the same epoch, as after a change of voters. A record that has gone back, or has an objector, is not written. If the command is not sure that the revision has risen, it says that the cluster may yet open.

**Test.** `test_a_late_proposal_cannot_undo_a_failed_recover` and `test_recover_admits_that_it_could_not_stop_a_late_proposal`, which keep the writes back on their way to etcd.

**Cost.** One more read and write of etcd when the command fails, and up to 15 s more for either if etcd is silent. The voters may wait out the old primary's silence once more before another election. Not measured.
