# Repair under load, and a restart of everything

Both were timed with `bench/run_peak.py --disk-reads 3000 --accounts 2000000 --replica-memory 128MB`, three times in turn with dba5cdf4, beside other clusters on one machine. Neither reached its target then. The restart has since been rebuilt, and meets its target on small nodes only.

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
