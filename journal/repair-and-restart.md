# Repair under load, and a restart of everything

Both were timed with `bench/run_peak.py --disk-reads 3000 --accounts 2000000 --replica-memory 128MB`, three times in turn with dba5cdf4, beside other clusters on one machine. Neither reached its target then. Both have since been reworked. [The last runs](#on-a-quiet-machine) are at the end.

## Repair gives way

A page server that rebuilt shards kept 96 loans in flight, whatever commits suffered. The target was a p99 of 25 ms meanwhile.

| Option | Verdict |
|---|---|
| Give its loans the lowest rank | Done, but not enough on paper. A capped disk answers at once until its allowance is spent, and then everyone waits, however short the queue |
| Work for a share of the time | Rejected on paper. A sixteenth of the speed that such a disk shows at first is still over its cap |
| Go by how long its own loans take | Rejected. It would also give way to dumps and reports, while a shard is short of a copy |
| **Lenders say when writers wait, and it halves its rate** | Kept, with a floor. A replica's copy and the filling of a cache use the same pace |

With `--page-servers --cases rebuilt-pages --memory 96MB --rate 2000`:

| | p99 meanwhile, ms | Seconds of rebuilding |
|---|---|---|
| Before | 127, 115, 135 | 4, 4, 4 |
| The rate rises by half every 100 ms, until commits first suffer | 20, 82, 57 | 22, 3, 2 |

In the first run commits were slow beforehand, so it kept near its floor. In the others the whole rebuilding was hardly longer than that first climb, and we take its overshoot for the tail. So it now rises by 15%, and the first sign of
suffering no longer waits for the round's end. One run on a crowded machine then had 23 ms for 21 s, and 41 ms just before, which proves little. It has not been timed on a quiet one. Nor has a replica's copy, which heeds the sender's disk but not its link.

## A restart of everything

With `--cases power-cut --memory 256MB --rate 30000 --load-seconds 40`, no commit was made for 9.55, 9.28 and 9.16 s. The target was 5 s.

| Part | Seconds |
|---|---|
| Checking the log since the checkpoint, at the disk's 125 MB a second | 1.9 to 2.1 |
| Electing, and replaying that log | 6.3 to 6.8 |
| Ending and starting the processes, and logging in | 0.8 |

The older code took 1.9 s, but that is no fair match. Its check took 0.44 s, so it had under a quarter of the log to replay. Both were overloaded, and we think that it had made far fewer payments. We did not count them.
By the audit, it takes 12.9 s when it has a whole turn to replay.

### Where it went

`bench/time_restart.py` kills a standalone node with the same accounts and memory, and counts. We had taken the 6.5 s for replay's own speed, and for the log's second reading. It was neither.

| Change, each on top of the last | Log replayed | Reads | MB read | Pages merged | CPU, s |
|---|---|---|---|---|---|
| Before, twice | A turn of 256 MiB | 26,200, 29,600 | 1,175, 1,016 | 47,700, 45,800 | 13.7, 12.4 |
| No merging of long queues in recovery, and merged pages stay while there is room | The same | 25,400 | 1,153 | 46,400 | 16.3 |
| A shorter turn | 128 MiB | 22,500 | 739 | 22,800 | 11.3 |
| | 64 MiB | 12,100 | 385 | 12,000 | 6.0 |
| Queues may take half of the pool, and checked log is kept, twice | About 70 MiB | 3,000, 4,100 | 318, 330 | 0, 740 | 5.7, 7.1 |
| A queue's last position is remembered | The same | | | | 1.9, by `perf`, from 6.4 |

The machine had five times as many threads to run as cores, so CPU is high throughout. The bytes include the log's mirror, which a voter lacks. The data grew between the first rows.

**The queues are always full at a crash,** since merging begins only then. So all that recovery adds had to be merged, at 3,000 reads a second, and holding back the long queues gained nothing by itself.
Recovery now borrows from a cache that is empty anyway, and a turn is at most half of the pool, so that its changes fit. Spilling to [bundles](stored-queues.md) lost on paper: a turn gives each page of
accounts as much as its piece holds.

**Two thirds of the CPU went into asking whether a change was in its queue already.** That copied the whole queue, of up to 60 kB, for each change. Nobody had profiled a recovery whose journal was long.

| Also considered | Verdict |
|---|---|
| Check only the log's last second, and leave the rest to replay | Rejected. A voter would offer a log before it knows that it is whole, and could win an election with it |
| Replay before the folder counts as open | Rejected. Replay may wait for room or for peers, and a voter could save nothing meanwhile |
| **Keep what the check has read, up to a third of the pool's size** | Kept. Sessions are not using their share of memory then |

### What short turns cost

Only nodes that commits wait for take them, of at most 192 MiB. The cached night (`--accounts 3000000 --memory 4GB`) then writes 540 bytes of checkpoints for a transaction, and 265 just after a restart. With turns of 1 GiB
an earlier run wrote about 125. That is up to 17 MB a second more on each of three nodes, which a night on one disk may feel. **It has not been run both ways.** Such a node still gives way while syncs are slow.
Beyond memory it should cost nothing, by arithmetic: with Zipf's law, the pages that a turn fills are in proportion to its length.

With that turn a restart read 560 and 640 MB, nearly half of it the mirror, and took 5.7 and 6.7 s of CPU on the same crowded machine. So the goal of 3 s is for small nodes only.

### Timed

Three times in turn with 6885fb78, with the options above. Four clusters ran side by side on a 32-core AMD EPYC, each with seven or ten nodes on six cores. That overloaded them all: p99 was 16 ms to 1.1 s
before any fault. Every answer was right.

| | Before | After | Target |
|---|---|---|---|
| Seconds with no commit after a power cut, with 256 MB | 11.1, 10.9, 9.7 | 3.6, 3.8, 3.6 | 5 |
| With 4 GB | 11.5, 10.3, 8.6 | **8.1, 9.5, 8.8** | 5 |
| Seconds until p99 is back after a killed primary | 5.0, 0.75, 2.5 | 1.0, **7.25, 5.5** | 4 |
| p99 while a page server is rebuilt, ms | 349, 331, 161 | **395, 286, 62** | 25 |
| And just before that | 251, 140, 39 | 125, 311, 83 | |

So the time still grows with memory. The large node's turn is nearly three times the small one's, and it may give way for three of those. We did not record how much log it replayed.
Nothing was changed for the last three rows, and so crowded a machine cannot judge them. They need a run with one cluster.

## Why the restart grew with memory

One cluster with voters of 4 GB was cut again, and its nodes' logs and counters were read. The machine was crowded, so only the counts and the order of events tell anything.
A voter read 201 MB of log and about 5,000 pages, merged next to nothing, and took 3.2 s of CPU. A standalone node of that size read **1,410 MB**, its mirror included, and its replay alone took 5.5 s of CPU.

| Cause | Evidence | Done |
|---|---|---|
| Only pools of 2 GiB or more let their checkpoints give way to slow syncs, for up to three turns. The earlier runs had crowded disks | The standalone node above. Three turns are 604 MB, which take 4.8 s to check before replay begins | A node that commits wait for gives way in time, and never in log |
| The election waits for every other replica to say how far its log goes, and one said so only when it had opened. Its turn is up to 1 GiB, or three | The election stood at "asking the other nodes" for 1.1 s, with replicas of only 128 MB. A gigabyte would be 8.6 s | It first surveys its log's end, as a shut folder does, and tells that if it is clean |
| A large voter's turn is 192 MiB, and a small one's 64 | After 180 MiB of log they read 232 and 169 MiB, since the small one reads some twice | Left at first, and [then changed](#on-a-quiet-machine) |

The first change costs nothing while syncs are quick: a cached node of 4 GB wrote 536 and 555 bytes of checkpoints for a transaction before it, even with slow ones. In a slow spell a voter now goes on writing that,
where it could put off two turns' worth, and write half as much if the spell lasted. Other replicas still give way. The second costs a replica's start about 30 MB of reads. The two were not timed apart.

| Also considered | Verdict |
|---|---|
| Turns of 64 MiB for every voter | Rejected at first, by arithmetic. A cached node writes each leaf of accounts once a turn, so it would write up to three times as much all night, to save about a second once |
| Short turns for the other replicas too | Rejected. They are most of a cluster's disks, and nothing waits for their replay |
| Let page servers answer early too | Not done. Commits wait for them anyway, and a primary that came sooner might take them for lost |
| No checkpoints in recovery | Not done. They took as much CPU as replay, but on another thread, and they are what gets a node further that is killed again and again |
| Quicker replay | Its profile is flat: 13% in prefetching, and 14% in unpacking leaves |

## Hiccups kept repair at its floor

At 3 TB a rebuild stayed near its least rate. We then saw a voter's warming do the same on a crowded machine: it read 80 requests a second until the primary was killed, and as the successor it stayed at its disk's cap for 6 s.
So a p99 that came back late after a kill and a rebuild that never ended may have had one cause.

Each sign of suffering halved the rate, and near the last such rate it crept up by 1% a round. So it took about 3 s to make up for one hiccup, on any of the lenders, whoever had caused it.
The pace does no I/O, so we simulated it for 300 s, with hiccups of 100 ms at random. These are pages a second where the disk has 19,000 to spare:

| A hiccup every | 0.3 s | 0.5 s | 1 s | 2 s | 4 s | None |
|---|---|---|---|---|---|---|
| Before | 407 | 418 | 734 | 2,038 | 10,175 | 15,978 |
| The least rate rises after brief suffering near it | 2,402 | 8,739 | 9,740 | 10,608 | 10,550 | 15,978 |

The repair itself then makes commits suffer for up to 1.5% of the time, where it was 0.8% at most. With only 450 to spare it is 4.4%, from 2.2%.
Our first version tried again at once after going too far, and there it was **26%**. So a least rate that has failed is not tried for 30 s. With 0.4 s as the longest hiccup, two in a row passed for its own doing, and the second column had 1,772.

A floor in proportion to the writers' reads lost on paper, since a new server has none. So did blaming a rebuild only if it has a large share of the disk, since a lender counts dumps with it.
If commits suffer all the time, it still keeps to the floor. This has not been run at 3 TB.

## On a quiet machine

Three clusters ran at once on a 32-core EPYC, on 14, 12 and 6 cores of their own, three times. [The manual](../docs/performance.md#at-peak-load) has the options. Every answer was right.
The host took 1.8 cores in the second run. Each run also had a build with two constants changed, so these are each change's own gain:

| Power cut, with all seven nodes of 4 GB | Seconds with no commit | A cached node's checkpoints: bytes, and pages, for a transaction |
|---|---|---|
| Turns of 192 MiB | 6.65, 7.55, 7.29 | 133, 0.040 |
| 128 MiB | 5.36, 5.54, 5.58 | 178, 0.052 |
| **64 MiB** | Not timed. 3.40, 3.31 and 3.39 on nodes of 256 MB | 295, 0.073 |

We had expected about 4.5 s for the first row, and had blamed giving way for nearly all of the growth. But each MiB of a turn costs 26 ms, of which checking it takes only 10. By that slope the last row is 3.9 s.
With that turn a voter of 4 GB read 103 MB of log and 137 MB in all, where it had read 201 and about 260. So every full copy that commits wait for now takes it.
Page servers keep theirs, since each commit of a checkpoint visits every changed slice, and there was no time to run the night at 100 GB both ways.

The last column is from one count each, on a standalone node of 4 GB with 3 million accounts. It is 6.5 MB a second more on each voter at 40,000 a second, and by arithmetic about 4 µs of the checkpointer's CPU for a transaction.
We cannot say why the same count gave about 540 bytes with 2 million accounts and the longest turn, above. **The cached night's p99 has not been timed both ways.**

| A rebuild's first climb, for each 100 ms | Commits' p99 meanwhile, ms | Seconds of rebuilding |
|---|---|---|
| 15% | 15.5, 26.2, 32.3, 63.0, 57.1, 18.1 | 3 |
| **5%** | 16.4, 8.2, 19.3, 13.6, 12.6, 9.4 | 6 to 9 |

A capped disk makes everyone wait for as long as the overshoot takes to pay off, so the step matters. The seconds that it loses are nothing to a rebuild of minutes. Warming and a replica's copy keep the steep climb.
Those runs had 400 reports a second, so that the survivors' disks had room. With 4,000 and the steep climb p99 was 5.7, 167 and 7.3 ms, and 5.6, 195 and 4.6 just before.

After a kill p99 was back in 0.75, 0.75 and 0.5 s. The old code was not run on this machine, so we cannot tell the new pace's gain from the quiet's.
After a power cut the rate stayed low for over 10 s, while the caches filled at 3,000 reads a second. Warming gives way to those writers' reads, though its own are larger and would end them sooner. That is not tried.
