# One way to the disk for page servers and full copies

A page server answers each question as its own reads end, writers first, and lets the rest have only as much of the disk as writers can bear.
[Keeping runs together](runs-on-disk.md) and [loans over a distance](loans-over-a-distance.md) have their own pages.

## Problem

With the night's pages on disk, commits took 20 ms and more while cores were idle. A node counted pages, but a disk's load goes by requests and bytes, so nobody could say whose they were.
And fourteen files of `tree` and `txn` asked the borrower or the loader directly, so any change to how leaves are read had to be made twice.

## First, counters and one stream

| Change | Gain by itself |
|---|---|
| `io/traffic.h` counts requests and bytes as the kernel gets them, in six kinds | None in speed. It costs two atomic additions a request |
| `pages/bypass.h` decides, for the disk and for peers, when a read stays out of the pool. `tree/leaf_stream.h` gives a scan its leaves from any of them | None: every read is made as before |

`ScanLoans` still has one routine that asks peers and one that reads the disk. They batch differently, by shard and by place in a file.

## What the counters showed

Single runs of 30 s on four shared cores, so only counts are given. Both are `bench/run_night.py --size 5gb-on-disk --accounts 5000000 --replica-memory 100MB --dump-mb-s 7`, and every answer was right.

| Each second | Two page servers together | A full copy, primary | A full copy, one replica |
|---|---|---|---|
| Further options | `--page-server-memory 162MB --rate 500 --report-rate 250` | `--page-servers 0 --memory 100MB --rate 2000 --report-rate 1000` | The same run |
| Pages read | 3,786 | 2,400 | 7,700 |
| Short, long and bulk requests | **1,769, 0 and 0** | 2,380, 20 and 0 | 80, 2,670 and 100 |
| Pages read twice | 0.6 | 0.4 | 52 |

- **A page server took every read for a writer's.** Its readers were plain threads, and `io/batch.cpp` ranks those as short work. On a full copy, 97% of a replica's requests can be held back.
- Its requests average 2.1 pages and 17.7 kB. Of 31.4 MB a second, 5.9 are rounding to blocks and gaps between neighbours.

## A table of local reads in flight: not built

Loans share a table, so two tasks never borrow one page at once. Two local misses both read it. We expected that to matter for popular keys, and counted before building. It is 0.02% of the pages
on page servers and on a primary, and 0.7% on a replica. A popular page is cached, so it does not miss.

The table would cost more than that:

- A lock on every miss, where there is none now.
- A writer would wait for a dump's read, which has a quarter of the turns and is the first to be held back. Reads would have to change rank while they are queued on another thread.
- A plain thread finishes its reads only while it waits for them. `InnerWarmer` leaves a batch open until the next, so whoever joined it could wait for as long as replay is idle.

Build it if `pages_read_twice` passes a few percent of `page_misses`. Many sessions that start one cold scan together might do that, and were not tried.

## The queue

A page server had 16 readers, each with up to 32 pages at the disk, and each answered only when its whole batch was in. So a writer's read waited behind up to 512 others, and then for the rest of its batch.
A probe of that structure with no database gave urgent reads a p99 of 17.8 ms. It was 0.8 ms with each read answered at once and four scan reads in flight, and scans were no slower.

| Option | Outcome |
|---|---|
| Two event loops, with a few blocking threads for what fails there | The first design, dropped on paper. A damaged page, a latch or a primary's unsaved page needs a wait, so it needed two ways to answer |
| **A fiber for each turn, on workers of the lender's own** | Chosen. It had been set aside because a worker ranks by how long a fiber has run, and runs below the log's priority. Each took a few lines to change. In return the lender reads through the same `io::Queue` as a full copy, long buffers included |
| The connection's thread reads the disk too | It saves two wake-ups. But a thousand borrowers would need a thousand rings, and a limit across threads |
| A limit for each thread, as sessions have | The least depth would grow with the threads. The lender counts its turns instead, in pages plus two for each request |
| Strict priority | Lookups alone can fill the disk, and a dump has a floor. So the shares are 3 : 2 : 2, and whoever is under its share goes first |
| The kernel's I/O priorities | They need an I/O scheduler that honours them, and fast disks usually run with none |

Three smaller changes came with it. The outbox now bounds questions and answers apart, so cached pages pass a backlog. A borrower keeps each kind's latency apart, or it would have
hedged every scan once lookups were quick. And a session whose last request read nothing passes admission, since the lag's probe had waited there behind 64 readers.

### What it gained, and lost

`bench/run_night.py --size 100gb-on-disk` for 45 s on a 32-core EPYC, three runs of each in turn. Both have the side tree. The second also has the pool's runs of blocks, so this is not the queue's gain alone.

| | Before (ebbb7f20) | With the queue (bb658d44) |
|---|---|---|
| Commits' p50, ms | 18, 58, 25 | **4.2, 5.3, 3.9** |
| Lag's p99, ms | 19, 21, 24 | 11, 12, 11 |
| The disk's load | 0.60, 0.57, 0.59 | 0.47, 0.44, 0.51 |
| Reports a second | 20,748, 16,865, 15,220 | **14,996, 7,209, 9,318** |
| Their p99, ms | 257, 343, 390 | **1,796, 5,355, 3,296** |
| Dump, MB/s | 372, 290, 239 | 353, 263, 297 |

So it helped commits and hurt reports. On the replicas, 770 to 1,170 sessions waited for `QueryMemory`, where none had.

### Why reports fell

With `--size 10gb`, 1,300 MB for each page server and 200 MB for each replica, it did not happen: nine runs of 16 s made 20,100 to 29,200 reports a second, with a dump of 557 to 569 MB/s, with or without any limit on loans.
That data was nearly all cached. The rate fell from run to run as statements gained rows, which hid any difference between the variants. We should have used less memory, and fresh data for each.

A sleep of 90 ms in each scan's turn did bring it about, with 334 sessions on two replicas. Single runs, on four busy cores:

| | Waiting for memory | Reports a second | Their p99, ms |
|---|---|---|---|
| As it was | 243 | 3,074 | 1,839 |
| Admit no more once readers hold a fifth of the heap. **Not kept** | 264 | 3,362 | 1,692 |
| **Hold costly sessions back while some wait for memory and others read** | 22 | 3,040 | 1,029 |

The first guess was that slow scans made the heap tight, and that this cut the rate. It did not. The heap lets only so many costly statements begin, and that queue is simply where a closed loop
gathers when scans are scarce. Once lookups pass scans, every session soon reaches its next scan and waits there. Before, all had waited alike at admission, and now they do again.

That spreads the wait, and makes no more scans. **Why scans were scarce is an inference.** The disk was half idle, the page servers' five cores were full, and a read counted as slow from 1 ms, the
thread's wait for a core included. So the limit probably sat at its least, two runs. It now begins at 2.5 ms for reads and 4 ms for syncs, and stops at four runs. `TurnOfScan` will show whether that was it.
A time that leaves out the wait for a core would be better. io_uring gives none, and the device's own counters need the device to be known.

### Fewer requests

Counts for each second, each change by itself.

| Change | Without | With | Run |
|---|---|---|---|
| A dump's leaves stay out of the pool | 114 MB read | 116 MB | `5gb-on-disk`, before the side tree. **No gain:** the dump's leaves were those that everyone else reads at random. It is kept for the side tree's, which only dumps read, and was not counted by itself there |
| Long buffers for the lender | 2.4 pages a request | 2.3 | The same. **No gain,** since the runs were [scattered](runs-on-disk.md) |
| A scan borrows to the end of a run | 5,300 to 5,700 reads | 2,400 to 3,000 | The runs at `10gb` above, where nearly all reads are the dump's. Short of room to read ahead, it had asked for four leaves at a time |
| Each run has a usual copy | 4,423 and 5,024 pages read | 2,660 and 2,602 | 5 million accounts at the rates of `5gb-on-disk` with no dump, on two servers of 220 MB that each hold every page, in turn. By runs, since by shards eight servers would get 8 ± 2 each |

### Less CPU for a cached row

A lender now fetches the memory of 16 questions side by side before it answers any. With uniform writes on 8 million accounts, all cached, its threads spent 4.0, 5.4 and 5.3 µs outside
the kernel on each loan without that, and 3.2, 4.0 and 4.9 with it, in turn on a busy machine. Each connection also got its own `LogPoints`, whose lock all had shared. That was not measured.

## Not built

| Idea | Why not |
|---|---|
| No log on disk for borrowers that do not vote | Ten of them write about 75 MB/s, which is 0.04 of the disk. But such a node relays log, restarts from it, and can be made a voter, so this belongs with replicas that never vote. Larger writes save only 0.003, and a voter's sync waits behind each |
| Skip replay for pages that a node lacks | Replay must still decode each record, to forget cached rows and dead ranges. It was 4% of a replica's CPU at a twentieth of the rates, and was not profiled at the full ones |
| Cache lent rows on page servers | With the side tree, lookups read 700 times a second at a twentieth, where they had read 3,200. That is 0.1 of the disk at full size, and writers need a part, which a row cache cannot give |
| Scans bypass the pool too | They fill it with whole runs. Single leaves leave holes that the next scan reads across all the same |
| Fewer wake-ups | At `10gb` two servers took 4.2 cores: 2.8 in the connections' own threads, which answer from memory, 0.6 in scans from disk, 0.3 in sending those, and 0.3 in replay. In a smaller run, a third of the first's time outside the kernel went to trimming text from a summary's leaves, and a seventh to copying. That was before short codes were stored first, and columns lent straight from the pool |
