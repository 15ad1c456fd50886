# A backup is one node's log, and layers of pages from any nodes

## The problem

Every backup was full, which at 3 TB is 1.6 TB. It was one node's folder, so a cluster with page servers had none.

## One design for both

Recovery asks only that each page be at least as new as the checkpoint, and no newer than the log's end. It does not mind which node or which day the page is from.
So a replica gives a checkpoint and keeps its log flowing, while the pages come by other calls: from itself, or from each page server. Every batch names the log that it is from, and the
replica ends its log only once that has all of them as prefixes. A server that fails is replaced from the same slice on.

A manifest lists its own layer of pages and all earlier ones. Naming a parent manifest would be shorter, but then pruning needs a graph, and an idle
cluster's backup, which ends where the last did, would replace its own parent.

A restore goes from the newest layer back and takes each page once, so it writes the data once. The newest layer lists which pages exist. One that no layer has is an error, since it would read as blank.

## Which pages have changed

| Option | |
|---|---|
| Compare each extent's checksum with the base's | Reads nothing. But it has 32 bits, so 272 million changed pages miss one in every sixteenth backup |
| Summarize the archived log, as PostgreSQL 17 does | Survives restarts. Needs an archive with no gap, and a second kind of file |
| Store a position in each map entry | Half as much again of maps that are 4.9 GB at 3 TB, and a new format |
| **Go by the page's own position, and keep one bit in memory for "read before, and unchanged"** | Right from any node, with 34 MB at 3 TB. A restart costs one backup that reads everything |

Positions mean the same only in one history, so the base's manifest has the epochs and checksum of its log's end. If the node's log does not continue that, the backup is full.

Pages of versions are always given. Another node may have dropped one sooner, and then a backup that was reported as saved would lack it.

A backup starts with a checkpoint, unless it is a full one and the log since the last is short. Without one, a base taken just after a load has that load as log, and the next backup has it again as pages.

## Restoring page servers

| Option | |
|---|---|
| Restore everything on one machine, and then deal it out | The data is on page servers because no machine holds it |
| Finish the restore at the first start, when page servers can lend | A failover in the middle must finish it too |
| **Each server replays its own shards, and the voter one shard** | The voter needs only the page with the key for tokens, to become a new cluster. Its checkpoint stays where the servers' logs end, so they follow it from there |

## Figures

`bench/time_backups.py` with 4 million accounts, 499 MB of pages and 128MB of memory, on three cores of a loaded machine. These are at zstd's level 1.

| After updating | Stored, MB | CPU of the command and the node, s |
|---|---|---|
| A full backup | 301 | 2.80 + 0.74 |
| Nothing | 0.0 | 0.03 + 0.01 |
| A run of 1% of accounts | 2.6 | 0.06 + 0.03 |
| A run of 10% | 26.5 | 0.30 + 0.07 |
| Every 500th | 42.6 | 0.45 + 0.16 |
| Every 10th, which is all their leaves | 265 | 2.56 + 0.67 |
| 109,000 of the night's transactions | 269 | 2.35 + 0.88 |

The last row is one payment for every 37 accounts, where a real day has one for every four. So an incremental backup of such a day saves only the old transfers.

zstd was 74% of the command. On the same pages, on one core:

| Level | Share stored | MB/s in | MB/s out |
|---|---|---|---|
| 1 | 0.64 | 192 | 666 |
| 1, with a small table and long matches | 0.72 | 333 | 791 |
| -1 | 0.66 | 284 | 1,433 |
| **-8** | 0.72 | 680 | 3,018 |
| -32, with Huffman codes | 0.72 | 477 | 825 |

Log and dumps stay at level 1.

That level alone took the command from 2.8 to 1.0 s of CPU and a restore from 1.3 to 0.7 s, for 344 MB in place of 301. One run in a quieter minute, whose times are only a hint:

| | Seconds |
|---|---|
| `cp` and sync | 0.46, 0.45, 0.49 |
| A full backup | 0.92, 0.71, 0.71 |
| Its restore | 0.89, 0.64, 0.58 |
| An incremental one with nothing changed | 0.04 |
| With 9% of the bytes, in one run of pages | 0.09 |
| With 14%, scattered | 0.27 |
| Replaying 273,000 transactions that took 10 s to write | 1.08 |

Scattered pages cost nearly three times their share. Gaps of up to 64 KiB between them were read too: 128 MB for 30 MB of pages. Asking for many single pages at once made that 42 MB.

## On a machine of its own

32 cores, with 12 million accounts, 1,468 MB of pages and 400MB of memory. The host withheld over a core on average.

| Seconds | |
|---|---|
| `cp` and sync | 1.81, 1.59, 1.84 |
| A full backup | 4.74, 3.82, 3.94 |
| Its restore | 4.13, 3.19, 3.60 |
| An incremental one with nothing changed | 0.08 |
| With 0.9% and 8.6% of the pages, in one run | 0.15, 0.38 |
| With 1.4% and 14%, scattered | 0.31, 0.89 |

The node used 6 s of CPU for a backup. Nearly half of a profile was page faults, since each batch had a fresh buffer which another thread freed. Using them again took it from 0.50 to 0.29 s
for 3 million accounts. A restore of those grew its files 185 times, and each time all its writers stopped.

**Beside the night,** at 40,000 a second, one full backup after another took the p99 to 19.3 ms, from 8.8 without. That is one run of each, and the host took more in the first. The disk's budget did
not act, since it follows only syncs that a commit waits for, and the source was a plain replica on the voters' disk. Each backup also forced a checkpoint at full speed.

| Option | |
|---|---|
| Follow that replica's own syncs | A disk that is throttled by its bytes looks well until it stalls everyone |
| One fixed rate | An idle cluster's backup would be several times slower for nothing |
| **A fixed rate while the log is busy, and then no checkpoint** | An operator can work out both the cost and the time |

With the first two changes, on another host, the same backup took 1.32 s and 1.4 s of the node's CPU, and its restore 1.12 s. Against `cp` that went from 0.42 to 0.73, and from 0.50 to 0.89. They were measured only together.
The rate's gain is not measured: in both nights with it the host withheld 6 to 10 cores, and the p99 was seconds.

Scattered pages still cost 3.6 times their share, or 38,000 pages a second. The cause is not traced. And 0.08 s goes on starting, a checkpoint and a dozen syncs, whatever the size.

## Scattered changes

The cause was the disk. `fio` gave 90,000 random reads of 12 KiB a second, so 48,000 pages need 0.53 s before anything is written, of the 0.71 that twice their share allows.
**Wrong guesses:** that compaction made it read unchanged pages, and that the device split each request. It read 118 MB for 12,000 pages, which is just those.

But a page with few changes has not been written at all. They are queued beside it, in memory.

| Option | |
|---|---|
| Keep the disk busier | At best 0.8 s |
| **Store the changes alone, if the stored page is no newer than the base** | No read. The bit in memory now means "read before, and not written since", so queueing need not clear it |

A restore first takes each page from the newest layer that has it whole, and then adds the newer layers' changes, oldest first. Holding them in memory instead would need each layer's whole queues.
Changes from layers older than the page are left out, since another node's checkpoint may be older, and they could then follow a gap.

Updating every 500th of 6 million accounts, on the loaded machine, went from 0.7 s and 68 MB to 0.06 s and under 1 MB. On 32 cores it took 3.1% of a full backup's time with 12 million accounts, against 49% before with 24 million.
A day of payments gains nothing, since it rewrites its pages. What is left is fixed: 0.06 s for 12 million accounts and 0.10 for 64 million. So a run of 1% still takes 2.6 times its share at the larger size.

## The first backups of a night

They took only a second, and seemed to escape the rate. The driver started them before the writers had logged in, and now waits. Six then took 4.8 to 8.1 s, beside a p99 of 4.8 ms against 5.2 without.
A stall of one second did also lift the limit, so it now lasts for five.

## Two later bugs

A voter's restore needed more than its one shard: changing the key for tokens copied the old version among the counters, and crashed if that tree or the graveyard had outgrown its root.
An independent tester (a model) found it. That key's change now makes no copy.

A fresh SeaweedFS can store an archive's first head and then not answer for 20 s, for a reason that was not found. A slot with nothing confirmed goes with its claim, so the archive began again after a backup that had been taken meanwhile.
Confirming the slot after the head was written did not help, since it was that write's answer that was lost. It is now confirmed before, one byte short of its start.
