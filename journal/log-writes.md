# How the log reaches the disk

Every commit waits for a sync here and on a replica, so its latency, and above all its tail, sets the
night's p99. All figures are from the shared 32-core machine (ext4 with `discard`, on virtio).

## Which call, and how many in flight

A throwaway program wrote and synced 8 KiB, 1,000 times a thread. Median in µs, from two rounds:

| | Written before, 1 in flight | 2 in flight | Only allocated, 1 in flight | 2 in flight |
|---|---|---|---|---|
| `O_DIRECT` with `O_DSYNC` | 123, 128 | 169, 164 | 216, 223 | 492, 434 |
| `O_DIRECT`, then `fdatasync` | 148, 128 | 180, 180 | 209, 231 | 394, 383 |
| Cached, then `fdatasync` | 140, 145 | 272, 265 | 290, 286 | 468, 486 |

- **One direct, synchronous write** is never slower, and leaves nothing in the kernel's cache.
- **One batch in flight**, though the design asked for several. A commit waits for the rest of the
  current batch and then its own: 1.5 × 125 = 188 µs with one, and 1.25 × 167 = 209 µs with two. Two
  would also have to share the log's last block or pad it. The round trip to the replicas still
  overlaps, because sending starts with the batch and does not wait for acknowledgements. A disk
  with a sync of several milliseconds might decide this the other way.
- **Segments are written before use**, which saves 95 µs a sync. That doubles the bytes until
  recycling starts, so only a node that someone waits for does it.

## Appending

An appender takes its position with a compare-and-swap, so it can look for room first and never waits
while it holds up the writer. `storage_bench --record-bytes 60 append`, at load 14: 20.7 million
records a second on one thread, and 6.7, 7.2 and 7.6 million on 4, 8 and 16. The shared counter is the
limit, and it is seven times what 100,000 payments a second need, so I tried nothing cleverer.

## What stalls a sync

A real-time thread synced in a loop while another did one thing, in alternating half-second turns, at
load 56. The last column is the share of time spent in syncs longer than 5 ms.

| Beside it | p99, ms | Longest, ms | Stalled |
|---|---|---|---|
| Nothing of mine | 0.60 | 14 | 0.8% |
| Replacing a small file 13 times a second | 0.58 | 17 | 1.8% |
| Overwriting at 200 MB/s, 128 KiB at a time | 0.85 | 10 | 0.4% |
| The same into new blocks | 1.38 | 56 | 2.4% |
| Removing 160 MB of files | 0.67 | 32 | 4.8% |

I had expected write-back to be the danger and removing files to be free. A second run, in turns of
1.5 s, gave 0.1% with nothing, 4.8% when removing 400 MB at once, and 1.1% when truncating it 4 MB at
a time. After a load or a long snapshot, all 13 nodes free gigabytes at the same moment, so `Remover`
now does it in steps.

## Do the tests notice?

The power-cut test makes all records one size, so that new ones always end where stale ones start.
Each of these was broken once, and each made it fail: not zeroing past the end at open; not zeroing at
a cut; leaving the position out of the checksum; not syncing the folder for a new segment.
