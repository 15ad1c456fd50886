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
