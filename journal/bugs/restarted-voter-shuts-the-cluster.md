# One voter's restart during an outage shut the cluster, and cost every slot

**Found by** an independent tester (a model). The manual had admitted it.

**How it showed.** The primary died, and another voter's process restarted with its disk whole. The cluster stayed shut until `baton recover`, which kept every commit and still lost every slot.

**Cause.** A restarted voter could not show that its disk had not gone back, so it had no vote, and every recovery had to count as a loss.

**Fix.** The log tells a witness of each position that it has synced, before anyone else can learn of it. The witness is a page of shared memory, the receipt, which outlives the process and
is in no image of the disk. The next process is intact if the receipt is from the
very process that etcd last knew under that name, that process was trusted and has ended, and the log reaches the receipt in the same epoch. An intact voter makes a majority with a trusted one.
Two intact voters do not: both may have been replaced while they were down, under an etcd that was then restored. Such an election still asks the other members first.

**A failed attempt.** At first a voter that stopped in good order moved its receipt to etcd, so that it outlived a planned restart of the machine. A tester (a model) put
etcd and that voter's disk back to one image. The old receipt vouched for the old disk, and the cluster opened without 40,000 acknowledged rows. So that part was taken out.

**What is left, and why.** A voter whose machine restarts or loses power while the primary is down for good has no receipt. Take two runs. In one, db1 and db2 acknowledge a commit that db3 has not received, db1 dies,
and db2 returns with its disk from just before. In the other that commit never happened, and db2's disk is whole. db2, db3 and etcd hold the same bytes in both, so no rule can open the second
and keep the first shut. Only a third party that hears of each commit before its client does could tell them apart, and then no commit could go on while that party was down. For the same reason `recover` cannot know that
it lost nothing. A slot's consumer [can show that it has no lost commit](../positions-after-a-loss.md#slots), and then goes on.

**Test.** `tests/cluster/test_receipts.py`, five situations in `protocol_test.cpp`, every seed of the simulation, and `models/election.pml`. The last two each catch a receipt that is believed unchecked.
`tests/cluster/test_slots_after_recover.py` has the power cut.

**Cost.** Two stores to memory for each sync, not measured. One page of `/dev/shm` for each node, which a voter leaves until its next start or the machine's.
