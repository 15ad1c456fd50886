# Copies that resume

## Problem

At 3 TB a copy is 1.6 TB. It began by erasing the folder, though one bad sector of log was enough to cause it. It began again after any break, such
as a failover. It sent its log last, so the source kept hours of that. And it merged each page's queue on the live source: with a queue on every page, that is about
70 µs each by arithmetic, or five hours of CPU.

## What the receiver has

| Option | Verdict |
|---|---|
| Compare the maps' 32-bit checksums | It reads nothing, but two nodes never pack a page alike, and one copy in twenty would be wrong |
| Send the pages that are newer than the receiver's checkpoint | Only the source reads. But the log between is gone, so no checksum shows that the histories are the same, and the receiver's damage stays. Not built |
| **Compare a 64-bit hash of each page's entries** | Kept. Both ends read and unpack everything, and nothing has to be known about the folder's past |

## Going on after a break

Hashes alone would resume too, but each try would read all the finished slices again, and a link that breaks more often than that would never finish. So
each slice ends with a mark, after the log that its pages need. Any node can go on from there that has the same log from the mark on, and a checkpoint as new as the first source's.

| Who has that log after a reboot | Verdict |
|---|---|
| The source keeps its hold for a while | The primary prefers another source after a failure, and a relay's holds end with the epoch. Not built |
| The rest of the copy comes from the primary | It loads the one node that commits wait for |
| **The primary sends only the missed log, and then names a source** | Kept. It holds that log for the member anyway |

A page now travels with its queue, and the receiver merges only what its own memory cannot hold. Old versions are never kept: they are a fortieth of the data, and
a store cannot move its first version page back.

## What it gave

`bench/time_copies.py --accounts 5000000`, one run, with all three nodes on four cores of a busy machine. `cp` and a sync took 0.71 s.

| | Sent | Seconds | Of `cp`'s speed |
|---|---|---|---|
| Into an empty folder | 581 MB | 1.10 | 0.65 |
| Into one that had lost its log | 0 MB | 1.84 | 0.39 |

So comparing is slower than sending between two processes on four cores. It pays on a link below about 300 MB/s, or with more cores, and it spares the disk 1.6 TB of writes.
File order, the unmerged queues and the lasting threads were measured only together. Release 0.3.0 made 40 MB/s, on a busier disk.

On a quiet machine, 16 million accounts were copied at 0.52 of `cp` in one run and 0.43 in another. By a profile, the sending thread spent about half its time on fresh memory and one needless copy. So its buffers are now
used again, and slices that arrive within 5 s of each other share a commit. **That gained nothing that can be shown**: the copy took 2.99 s, where it had taken 3.09. It is 0.54 of `cp` only
because that took 1.61 s this time, and 1.34 before. What limits the copy has not been found.

## Traps

- A journal names a queue's page by its checksum. A page that was sent with an old checksum would get its old queue back, so a patched slice renews its journal.
- Replaced pages keep their blocks until a commit, which would have doubled every file. A patched slice is committed after each 32 MB.
- A folder that `baton recover` gave up is set aside by hard links, and so must be emptied and not patched.
- The first run in a cluster sent everything. Its receiver had no page format, so no packed page had a hash.

## Left

A voter's copy still comes from the primary. The receiver checks all its log as it opens, and replays none of it during the copy.
