# Checks and validations that take hours

## baton check

A table had one session, and was read twice: once for its structure and once for its rows. Stored pages were read in the order of their numbers, which
after some merging is scattered over the file.

| Option | Verdict |
|---|---|
| The command gives key ranges to its sessions | An index is compared in one snapshot, so they would have to share one and return sums. Not built |
| **Idle workers take ranges, and rows are read right after their leaves' structure** | Kept. A busy node lends no cores |
| Cut the ranges as a query does | That trusts pages which have not been checked. The cuts come from a first walk over the inner nodes |

12 million accounts after 4 million transactions, which is 2.4 GB of files, with 294 MB of memory on four busy cores. One run of each. `dd` read the files in 1.2 to 1.5 s.

| | Pages, one session | The whole check | Its CPU |
|---|---|---|---|
| Before | 8.9 s | 13.9 s | 25 s |
| File order, one pass, idle workers | 2.0 s | 6.9 s | 17 s |
| And a leaf's structure is checked without its values | 1.8 s | 5.0 s | 13 s |

So pages are checked at 0.7 of the disk's speed, and everything at 0.26. The rest is decoding every value, and by arithmetic takes eight cores for a half.

But every leaf was still read twice, once for its checksum and once for its rows, so a half was also the most that it could reach. The tables now go first, each
batch is read while the one before is checked, and a bit for each page spares the second read. A check of 1.3 GB then read 1.5. On a quiet machine of 32 cores, 16 million accounts (1.8 GB)
took 2.5 s, or 740 MB/s. `cat` read them at 3.6 GB/s there, so that is 0.21, in one run.

I blamed 32 cores queuing for the pool's frames, and was wrong.

| Step | |
|---|---|
| Leaves pass the pool by, and are unpacked once | CPU fell from 3.5 s to 2.5 for 5 million accounts. The 16 million still took 2.4 s, or 0.24 |
| **Leaves go in the order of the disk** | In key order that check made 133,000 requests of 16 kB, at 52,000 a second, since four streams had loaded the rows side by side. Now it makes 38,000, and takes 1.56 s, or 0.40. Three more runs took 1.65 to 1.68 |

A half is still missed. It uses about 13 s of CPU, so three quarters of the cores idle. The last pass over the stored pages takes 0.24 s by itself, and a request is at most 64 kB.
Running that pass's check of the log beside the tables, and larger requests, are the next steps.

The list of leaves is made from their parents, and so divides the keys exactly. A leaf that no longer has its listed fences is checked again from the root, so splits and merges need no
other care. A list takes up to an eighth of the free heap, at about 30 bytes a leaf. By arithmetic that is a twentieth of a 3 TB table's leaves on 256 GB. Merging keeps a page in its slice, so that
should do for tables that grew in key order, and not for an index that grew at random.

Whole slices as the sessions' shares put all of a small folder's findings in one list of 100, which a test caught. The first slice is shared by runs of pages.

## VALIDATE CONSTRAINT

A constraint binds writers from when it is added, so one later view proves it for good.

| Option | Verdict |
|---|---|
| No lock, and start again if a shape has changed | A new partition each hour would keep it from ever ending. Not built |
| **PostgreSQL's weak locks for the scan, and the exclusive one to save the result** | Kept |
| Sort the keys, and then look the parents up in order | 250 GB of temporary files at 3 TB, so it could fail where it did not before. Not built, but it is the way to one pass |
| **Look up 128 parents together** | Kept, and not measured. Each lookup had waited for its own read |

## Progress

Work notes its phase under its task, so no layer needs to know of sessions. One view serves all kinds. PostgreSQL's `pg_stat_progress_create_index` is not built.
