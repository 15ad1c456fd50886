# The night's collapse when the cache fills

## Problem

With 2 GB replicas, every full night fell from 40,000 commits a second to 18,000-25,000 after about 80 s,
with lag of 13 to 22 s (`baseline.md`). With 4 GB it did not. The mechanism had not been traced.

## The trace

A quarter-size night on one 8-core machine: 750,000 accounts, 10,000/s, six replicas of 512 MB on four
cores, 1,000 report sessions, 16 dump workers. The disk's counters, over ten seconds each:

| At `679c398`, the ten seconds up to | 30 s | 60 s | 90 s | 120 s |
|---|---|---|---|---|
| Reads a second | 3 | 6,599 | 23,434 | 34,374 |
| MB written a second | 71 | 97 | 196 | 237 |
| Requests at the disk | 1.7 | 2.8 | 7.2 | 13.0 |

Writes tripled though the write rate was constant. So the pages being evicted were dirty ones: replay
changes each leaf of `accounts` and of the index about once a second, reports miss on `transfers` faster
than that, and a plain clock cannot tell them apart. Each such eviction costs a compression, a write, and
a read that replay waits for. Replay fell 13.5 s behind.

Commits held at this size, so the last step is inference: twelve replicas, each with up to 80 reads in
flight, queue about a thousand requests ahead of every log sync.

My first guess, like the baseline's, was the dump's version walks. They are only a part (below).

## What changed

1. **Credit in the clock.** A page that is changed again in a later turn earns 8 turns, up to 16. One that
   is read again earns 1, up to 3. The use that loads or fills a page earns nothing.
2. **A gate on queries' reads**, whose limit follows the reads' own latency. Replay bypasses it.
3. **One version read a row** for the dump (`old-snapshot-reads.md`).

| Same small night, one run each | `679c398` | With 1 and 2 (`e1a92d1`) | With 3 too (`b8f56f5`) |
|---|---|---|---|
| MB written a second, at 120 s | 237 | 114 | 99 |
| Reads a second, at 120 s | 34,374 | 63,947 | 35,581 |
| Commit p99 in each minute, ms | 84 and 152 | 7.6 and 12.5 | 8.9 and 20.8 |
| Lag p99, ms | 13,496 | 383 | 407 |
| Reports a second | 10,621 | 19,178 | 16,269 |
| Dump, of 130 MB/s asked | 102 | 91 | 120 |

These commits also carry changes to scheduling and to replay, which account for the first minute's p99
and some of the reports. The fall in bytes written is the clock's. I did not measure 1 and 2 apart.

The full night with 2 GB replicas, at `08a710c` on a fresh 32-core machine, one run: 39,974 commits a
second, with p99 in each 20 s of 11.1, 8.4, 9.5, 9.0, 13.0 and 17.7 ms. The disk ended at 38,869 reads a
second, at 0.52 ms each. So the collapse is gone, but the tail still grows once reports live on the disk:
by then they touch about 2 GB of pages, and the pool is 1.4 GB.

## Set aside

- **I/O priorities.** `mq-deadline` holds back a lower class for as long as a higher one has any request
  in flight, and twelve logs sync thousands of times a second. Not built, for fear of starving reads.
- **A fixed limit on reads.** A dozen nodes on one disk want about 4 each, and one alone wants 32.
- **Shorter stamps for rows that were never updated.** It would save 14% of what a payment adds, but the
  first update or delete of a row would then grow it, and split every full leaf.

## What went wrong on the way

- Credit first stopped counting once a sweep had gone round the pool, so that a sweep would always end.
  Its own test failed about once in a hundred runs: in a small or freshly filled pool one sweep does go
  round. It now ends two turns after the last credit was spent, and 1,500 runs passed.
- Two prefetch queues of 32 threads put a 64 MB node at 69 to 71 MB. Their number now follows the pool's
  size, and the same test peaks at 54 to 58 MB.
- A node's first checkpoint turn was hurried eightfold whenever a turn's worth of log was outstanding,
  which a load can cause. I blamed that for a burst of writes seen on a shared machine, and narrowed it
  to log left from before the start. On a fresh machine neither commit showed the burst.
- With data five times the memory, I suspected the gate of holding writers back. Forcing its limit to 64
  gave 12,442 and 13,755 commits a second (uniform, Zipfian) against 10,286 and 13,940, one run each.
