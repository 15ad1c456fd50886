# Filling the gaps in page files

## Problem

Rewriting most pages of 951 MB at random left 1,345 MB. A packed leaf takes 1.7 blocks and shares both ends with its neighbours. So one that is
rewritten alone frees less than a block, and needs two. The night at 100 GB has no room for that.

## Options

| Option | Files against live pages | Verdict |
|---|---|---|
| Pad every page to whole blocks | 1.22 with the slack, by arithmetic, and far more for index leaves | Not built |
| Move the pages that lie between gaps | Any, at about five pages moved for each written at 1.1 | [Built later](#compacting), for the other disks |
| Read a shared block, and write it again with the new page in it | As the last | Not built. It adds a read to each write, and a wrong read would become a neighbour's lasting damage |
| **Write single sectors, where the kernel allows it** | Below | Kept |

The guess had been that such writes are slow. On a virtual disk with 512-byte logical and 4 KiB physical sectors, under ext4, eight threads made 43,000 to 49,000
random writes of 7 KiB a second at any sector, and 45,000 to 56,000 of 8 KiB at whole blocks, in three turns each. Older kernels make such a write take its file's lock
alone. That was not measured, and is one reason why only a file that wastes a sixteenth gets them.

The test `Gaps` with 30,000 pages, of which 2% are rewritten one by one between checkpoints, a hundred times:

| | Whole blocks | Gaps |
|---|---|---|
| Pages of 6.4 to 7.5 kB | 1.35 | 1.125 |
| A third of them 0.9 to 2 kB | 1.50 | 1.133 |

Of what is left, 0.02 is the last checkpoint's pages and up to 0.03 the file's last growth. The rest is slivers that no page fits. The goal of 1.05 would need pages to be moved as well.

The search takes the best fit within 512 blocks of the first. With 2,048 the files were no smaller, and it cost 6 µs a page. With 128 or 32 they were 1.16 and 1.17 times.

## Only where sectors are physically small

At first the kernel's alignment for direct writes decided. But a disk like the one above takes such a write by rewriting 4 KiB, with sectors that the last
checkpoint needs, and a power cut could destroy those. That was found by reading, and not seen. Now the disk must report 512 physical bytes, so that one has the whole blocks' figures.

## Compacting

Most disks have 4 KiB sectors, so that left the usual case at 1.35 to 1.5.

| Option | Verdict |
|---|---|
| Copy a gap's neighbouring sectors elsewhere and sync, and then write into the gap | Not built. About two pages written for one, but two reads and a sync on the way of each write, and a new step in recovery |
| Keep a page's whole blocks in one place and its last sectors in another | Not built. Two reads for a miss |
| **Empty the regions of 256 KiB that have the least in them** | It uses the moves and checkpoints by which files already shrink, and nobody waits for it |

30,000 pages, of which 0.5% are rewritten between checkpoints. Each was rewritten about once without compacting, and then twice with it:

| | Before | Largest in the last hundred rounds | Pages moved for each written |
|---|---|---|---|
| Pages of 6.4 to 7.5 kB, written one by one | 1.33 | 1.129 | 5.4 |
| The same, sixteen at a time | 1.39 | 1.124 | 4.9 |
| A third of them small, one by one | 1.44 | 1.141 | 5.9 |
| The same, sixteen at a time | 1.46 | 1.141 | 5.3 |

That is dear, so it runs only once the waste matters beside the disk's free space, and only while the checkpointer is ahead. Each written page earns six moves,
so pages whose sizes fit badly cannot keep it going for ever. A file used to grow whenever less than a sixteenth of it was free, which would have undone
the work. Now a few empty regions are enough.

## Memory

A bit for each sector, for the live pages and for two checkpoints, would take 1.1 GB at 1.5 TB of pages. So only live sectors have bits, in the byte that used to count
a block's pages. A block from which anything has been freed is closed until a checkpoint no longer names that. It adds 90 MB.
