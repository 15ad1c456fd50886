# A successor with a warm cache

An audit gave each node a disk capped at 3,000 reads a second, and found that a voter which ran no reports took over at a sixth of the rate, for 10 s, in a planned switchover too.
Replay queues changes beside leaves and reads none. That is what makes it cheap, and it leaves such a voter with inner nodes only. Our benchmark had a fast disk, and never showed it.

## Where the list comes from

| Option | Verdict |
|---|---|
| Have replay read a leaf that the log keeps changing | Rejected on paper. It needs no message, but misses all that the primary only reads, and a restarted voter would learn the hot set only as fast as it is written |
| Send the pages themselves | Rejected on paper. The voter has them on a disk that is idle, and the primary's link is not |
| Put the list in the log | Rejected. Every replica and the archive would pay for it |
| **The voter asks for the primary's frames, 131,072 at a time** | Kept. Memory is bounded whatever the pool's size. Each stretch is sorted, so neighbours are read as one |

The same list, saved in a file for each stretch, serves a restart. It is a hint, so a stale or damaged one costs only reads.

## What is worth copying

Under a uniform tail most of a full pool is newcomers that will never be used again, and copying those would double the cluster's reads. So a page is hot only once the clock has
given it credit. The others go into free frames only. A pool that has never evicted has no credit to go by, and then all of it counts as hot.

A voter's clock would throw out whatever replay does not change, so each sweep counts as a read of the hot pages that it finds.

The budget has three parts. Memory: seven eighths of the cache, or a quarter if the voter runs queries. Turnover: a full pool is replaced no faster than once in ten minutes. That is needed beside the rank at
the disk, because a rank orders one process's requests, and nodes may share a disk. Time: sweeps pause for a hundred times as long as the primary took to list. Those three figures were argued, not tuned.

## Ready for the balancer

A restarted replica answers at once, since cold answers beat none, but fails `/health/replica` until it has read its list. That ends after a minute, or a cluster that restarts as a whole
would have no replica in its balancer for as long as the slowest disk needs.

## Figures

`bench/run_peak.py --cases cold-failover cold-switchover --disk-reads 3000 --accounts 2000000 --memory 1GB --replica-memory 128MB --rate 12000`, on 7 cores beside four other clusters, in turn with dba5cdf4.
The voters had been restarted about 7 s before, without their lists. Seconds, in the order of the runs:

| | Before | After |
|---|---|---|
| Killed: nine tenths of the rate is back | 8.75, 9.25, 9.0 | 0.5, 0.5, 0.25 |
| And p99, for 3 s together | Not within the case's 13 s | 2.25, 0.75, **8.0** |
| Switchover: the rate | 7.0, 8.75, 6.5 | 0.25, 0.25, 0.25 |
| And p99 | The same | 0.75, 0.25, 0.5 |

We do not know what spoilt the third run. Its rate was back at once, and p99 ended at 4.2 ms. The two commits also differ in the pool and in the side tree, which make the hot pages fewer, so not all of the gain need be this change's.
The switchover's own warming had little left to do, and took under 0.2 s. The tests count misses for each part alone: 950 on a cold node, and under 100 after each of the three.

Not measured: what a voter's own reports lose to their quarter, and any of it at 100 GB.

At first the list was read during recovery. On paper that shares a capped disk with the replay that commits wait for, so it now comes after.
