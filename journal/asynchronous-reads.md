# Reading pages without threads

## Problem

With 42 million accounts and 1 GB of memory, 0a899cc's primary had over 100 threads. A miss passed through two of them and
five node-wide locks, and 59% of the node's time was the kernel's. The disk was not the limit: it had about ten requests at a
time.

## The roofline, and the machines

The payer is uniform, so a payment cannot avoid about one read. With the payee and the index leaf it needs 1.9. Four
transactions in five are payments, so 40,000 a second need about 60,000 reads.

| | When the target was set | On the day of these runs |
|---|---|---|
| Random 12 KiB reads a second | 132,000 to 154,000 | 62,000 to 108,000, and 32,000 on the first primary |
| CPU for one, in batches | 4 to 9 µs | 9 to 13 µs |
| Waking a thread and being woken back | | 60 to 85 µs. It is 6.7 on the 32-core build machine |
| Round trip between machines | about 2 ms | 2 to 3 ms |
| Writes alone with nearly everything cached | 71,000 a second | 26,000 to 64,000 |

One machine's speed also moved by 1.5 to 2 times within minutes. So only runs on the same machines, minutes apart, are compared
here, and differences under about 15% mean nothing. I profiled the first primary for some time before I thought to probe its
disk. After that I probed five machines and took the best as the primary, for old and new code alike.

## The design

`src/io` gives each thread a queue. A fiber adds a batch and parks, the worker submits what has gathered between fibers, and the
same call reaps. Checksum, unpacking and the page's queue are applied in the worker's loop. A page from a peer lands through the
same loader. A frame is taken only when the bytes have arrived, so a cancelled session has no frame to free.

## What each step gained

Zipfian writes alone, 384 clients on the primary's machine, three 8-core machines, TLS. The switches are in `a420d57`.

| | Commits a second | p99 |
|---|---|---|
| 0a899cc | 6,782 | 842 ms |
| Batched reads, with [queues](queued-changes.md) switched off | 4,681 | |
| Batched reads and queues | 24,956 | |
| And [packed pages](packed-pages.md), in two runs | 25,303 and 31,060 | |

The second row is not this step's gain alone, and I have no clean figure for that. The new replay has no read-ahead pool, because
it expects to queue. With queues off it reads each page in turn, and the replicas hold the primary back.

| Choice | With | Without | Kept |
|---|---|---|---|
| Read a pipeline's rows and index leaves together, before its first lock | 32,500 a second, p99 31 ms | 27,500, p99 82 ms | Yes |
| io_uring, against Linux AIO, twice each | 26,600 and 26,300 | 28,800 and 29,200 | Both: see below |
| 8 workers, against 4 | No difference | | The default |
| Let a napping worker sleep through completions | No difference | | No |

AIO measured 9% faster, which is inside the noise of these machines, and I did not get a quiet pair of runs. io_uring stays
first because AIO's `io_submit` can block in the file system and its contexts come from a limit that all of a machine's nodes
share. AIO is needed anyway, since containers often forbid io_uring. The choice deserves a second measurement.

## What limits it now

The primary's CPU. At about 33,000 a second its workers take 3.5 to 3.9 cores, pgbench 1.6 to 1.7 and the network tunnel 0.4,
on eight hardware threads that the host also steals from. The profile is flat. A miss costs 35 to 40 µs in all, against a
budget of 20: 9 to 13 in the kernel, about 4 to unpack, and the rest in evicting a page, applying the queue and running on
memory that no cache holds. Prefetching the frame before unpacking into it gained nothing.

So the next gains are in taking fewer misses. Index inserts that read nothing would save 0.4 of the 1.9 reads, by the model,
and a cache of rows another 0.14. Neither is built: a queued change names a slot, and an insert cannot know its slot without
the page.

## The night

At 20,000 offered, every transaction of ten minutes committed, but a minute's p99 was 55 to 143 ms. Samples of the sessions' waits
put about 190 of 512 in the wait for a replica and 60 in a page read. With no reports running, those were 92 and 31. So the tail
is mostly the voters', whose four cores the reports saturate. The packaged service lets a node raise its log threads' priority.
These machines refused that limit to a process that is not root, so what it gains here is not known.

One more machine, for a few minutes, ran a standalone node at 75,000 a second, and at 48,500 once merging had begun. Ten minutes
later it was half as fast. The night was not run on it.

## What went wrong

- With 2,000 reports beside it, the dump fell to 24 to 39 MB/s a replica. Reports that miss count as long work, and the dump
  shared that class's quarter with all of them. COPY now has a third of its own. It later got a quarter of the disk's requests too, in a line of
  its own, since at fifty times the memory the disk is what they wait for. That gain has not been measured.
- A write through io_uring outlives a killed process, while the folder's lock is freed at once. The fault audit showed that with
  a hung disk. A restarted node could have reused the blocks and had the old write land on them, so each slice's file now has a
  lock of its own, which the kernel holds until the write ends.
- Five of twelve replicas refused every query with 53200 in the first full night. Each had copied a folder, on threads that
  freed their buffers after the heap's count for that thread had been closed. The count drifted up to the limit.
