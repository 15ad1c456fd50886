# One way to the disk for page servers and full copies

The counters and the stream of leaves are built. **The queue is only designed.**

## Problem

With the night's pages on disk, commits took 20 ms and more while cores were idle. A node counted pages, but a disk's load goes by requests and bytes, so nobody could say whose they were.
And fourteen files of `tree` and `txn` asked the borrower or the loader directly, so any change to how leaves are read had to be made twice.

## What was built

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

- **A page server takes every read for a writer's.** Its readers are plain threads, and `io/batch.cpp` ranks those as short work. On a full copy, 97% of a replica's requests can be held back.
- Its requests average 2.1 pages and 17.7 kB. Of 31.4 MB a second, 5.9 are rounding to blocks and gaps between neighbours.

## A table of local reads in flight: not built

Loans share a table, so two tasks never borrow one page at once. Two local misses both read it. We expected that to matter for popular keys, and counted before building. It is 0.02% of the pages
on page servers and on a primary, and 0.7% on a replica. A popular page is cached, so it does not miss.

The table would cost more than that:

- A lock on every miss, where there is none now.
- A writer would wait for a dump's read, which has a quarter of the turns and is the first to be held back. Reads would have to change rank while they are queued on another thread.
- A plain thread finishes its reads only while it waits for them. `InnerWarmer` leaves a batch open until the next, so whoever joined it could wait for as long as replay is idle.

Build it if `pages_read_twice` passes a few percent of `page_misses`. Many sessions that start one cold scan together might do that, and were not tried.

## The queue: a design

A page server has 16 readers, each with up to 32 pages at the disk, and each answers only when its whole batch is in. So a writer's read waits behind up to 512 others, and then for the rest of its batch.
A probe of that structure with no database gave urgent reads a p99 of 17.8 ms. It was 0.8 ms with each read answered at once and four scan reads in flight, and scans were no slower.

1. **Rank by the question.** `io::Reads` takes an `Asker` from its caller, where it now infers one from the fiber. An urgent question is short work and `goes_first`, as a lock holder's is. Any other for
   one row is short work, and one for columns or versions is long work. All that can be told from today's messages. Only a dump needs a new field, and so a new cluster version. Until then it is long work.
2. **Two loops replace the readers.** Each owns an `io::Queue`, starts one batch for each question, and answers when that batch ends. A callback must not wait, so it only notes the question, and the loop
   then answers from memory. Whatever still fails there, as a damaged page or a primary's unsaved one does, goes to a few blocking threads.
3. **Borrowers take turns.** Each has a line for each rank, and a loop hands its queue only as many batches as can start.
4. **The budget follows urgent reads.** `DiskBudget` hears only of syncs that a commit awaits, and a page server has none. It should also hear how long urgent reads took, and lower long work's depth by the
   same rule. Its least depth is four for each thread, which is twice too many here.
5. **A full outbox holds back only questions that need the disk.** Now it stops the connection, cached pages included. The borrower should bound its own scans' loans, so that the lender can always read on.
6. **Admission remembers whether a session's last request read.** One that did not is let in though 64 others are reading.
7. **One request for a loan of 16 leaves.** Lenders get the long buffers, which only workers have now, and a dump's leaves go through `Bypass`.

| Other option | Against it, on paper |
|---|---|
| A fiber for each question, on a scheduler of the lender's own | It needs no new loop. But a worker ranks by the time that a fiber has run, which says nothing of the borrower's request, and workers run below the log's priority |
| Fewer readers, with smaller batches | An answer still waits for its batch, and the depth suits only one disk |
| The kernel's I/O priorities | They need an I/O scheduler that honours them, and fast disks usually run with none |

Test the order with `Target::is_ready_to_read()`, which lets a simulated file hold reads back: with scans' reads held, an urgent question must be answered.
