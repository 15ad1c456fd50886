# The relay tree

The primary fed every replica itself. At 5,000 payments a second the log is 1.3 MB/s, so 1,000 replicas
would need 1.3 GB/s from a machine that moves 450 MB/s, and 2,000 threads. Each node also read the
whole member list from etcd every second, which grows with the square of the cluster.

## Who keeps the leases

The first plan was for horizons to travel up as minimums, with a lease at each parent that lasts until
the new parent's is counted. We set it aside on paper, for three reasons.

- A relay that restarts within a second reports again under its own name, without the children that it
  has forgotten. That overwrites the only lease that covered them.
- A new primary cannot tell from minimums when every replica has reported, so it would hold cleanup for
  the whole 60 s after each failover.
- The horizon's holder would always be a root, not the replica whose session an operator must end.

So each replica's report goes up whole, about three times a second, and only the primary keeps leases.
Nothing is handed over. The one hazard left is a report that overtakes another by a different path,
which stamps settle. The price is work on the primary that grows with the cluster; 1,000
idle replicas cost it 4% of a core, and under load no more than 12 did ([figures](a-thousand-replicas.md)).

## Who chooses the parents

Also on paper only: a heap over the sorted member list needs no messages, but moves many replicas when
one joins, keeps dead members' places, and ignores machines. Descending from the primary by referrals
needs a call for each level and cannot see which node keeps old log. Since every replica must ask the
primary anyway, for where to cut its log and what counts as caught up, the same answer names a parent.
The choice is then one function without I/O, which tests can run for 1,000 replicas in 20 ms.

A mistake that we found by reading, before any run: at first a replica was placed only under a relay
that was level with the primary, and a relay that lagged sent its children away. In a bulk load that
every replica falls behind, most would have had no parent, and lost their leases after a minute. Now
being cut off and being behind are separate signals, and a lagging parent is better than none.

## What the first runs on many machines showed

With 12 replicas on one 4-core machine we had 4,249 reports a second for each core, and with 50 on three
only 2,758, with a worst lag p99 of 111 ms. Listing the tree showed one cause: a machine's replicas ask
together, before its first has reported, so 13 of one machine's 16 had parents elsewhere. They now wait
20 ms for a neighbour that is arriving. The driver had also given each node a session of its own, which
makes Linux weigh thread priorities only within a node. With both mended, and with the higher priority
that replay and relaying got at the same time, a 50 s run gave 4,367 and 43 ms. We did not separate them.

Receiving and passing on 200 batches a second still cost each replica 1.6% of a core, more than the 1.3%
of replay itself. A batch every 20 ms gave 4,813 reports against 4,367, and a median lag of 18 ms against
7, in one run of each. So the interval grows with the cluster, and stays at 5 ms for 12 replicas.

## etcd

Limiting how often replicas read was not enough: with 200 idle replicas etcd used 41% of a core, at 100
small reads and 5,000 member rows a second. Reading the list only when a node has enrolled or left, and
halving the small reads, brought that to 18%, and to 26% and 32% on two other machines later. A start of 999 replicas on three machines took 7 s, with
etcd at 3 cores and the primary at 0.2 in the busiest two seconds.

## Compression

Commit 178954c has all three, chosen by `BATON_LOG_CODEC`. The night's writes at 20,000 a second made
4.5 MB/s of log for 12 replicas, in batches of 5 ms. Each line is two runs of 10 s, on virtual machines.

| Codec | One stream | Primary's senders | Receivers, 10 on one machine | Receivers, 4 on another | Lag p99, loopback | Lag p99, between machines |
|---|---|---|---|---|---|---|
| None | 4.5 MB/s | 0.34, 0.34 cores | 0.11, 0.13 cores | 0.054, 0.045 cores | 11, 11 ms | 12, 10 ms |
| LZ4 | 3.1 MB/s | 0.34, 0.35 | 0.10, 0.14 | 0.055, 0.050 | 8, 9 ms | 12, 10 ms |
| zstd, level 1 | 2.5 MB/s | 0.37, 0.37 | 0.21, 0.22 | 0.084, 0.106 | 10, 13 ms | 12, 11 ms |

The primary's figure is from the runs between machines, and nearly all of it is the two synchronous
streams. Commit latency did not differ beyond noise. LZ4 takes a third off the bytes for no CPU that we
could measure, on loopback too, so it is always on. zstd takes off a fifth more but nearly doubles each
receiver's work, which is paid 1,000 times. With the log entering each machine once, the network is
not what limits a relay. The synchronous streams stay uncompressed, and we did not try otherwise.

## The shared disk

We expected the ten replicas that do not vote to crowd the disk that commits sync to. In the same runs
each made 48 writes a second and wrote 5.6 MB/s for 4.5 MB/s of log, while the three voters made about
25,000 writes. The one change kept is that such a replica no longer fills segments with zeros ahead of
use, which catching up used to switch on for good. Syncing at 896 KiB or 1 s, instead of 512 KiB or
100 ms, gave a commit p99 of 5.0 and 3.1 ms against 5.0 and 4.1, and the same bytes. That is noise, and
the edit was not committed. Writing no log at all would need recovery from peers; we did not build it.
