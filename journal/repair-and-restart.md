# Repair under load, and a restart of everything

Both were timed with `bench/run_peak.py --disk-reads 3000 --accounts 2000000 --replica-memory 128MB`, three times in turn with dba5cdf4, beside other clusters on one machine. Neither has reached its target.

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

Nothing was built for this. The time still grows with memory, up to a turn of 1 GiB, and with the journals. These would have to come together:

| Step | What it needs |
|---|---|
| Check the log while it is replayed | A voter would offer a log before it knows that it is whole. Damage found later must then be remembered, or it would win and stop in every election |
| End a voter's turn by what replay would cost, in bytes and in pages to read | On such a disk, about a third of the shortest turn now. That multiplies a checkpoint's writes, which the night's tail is sensitive to, so it needs the night run both ways |
| An index from page to journal item | A new format ([terabytes](terabytes.md)) |
