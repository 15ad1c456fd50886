# The baseline

Tag `baseline` is commit `11e53041e4642a31ba4a86e5b269528bd93a09d9`. Later versions are measured against it:

    bench/run_night.py --seconds 120 --rate 40000 --dump-mb-s 550 --clients 256

It has one known bug, a row-lock race fixed in `da7f0ef` (`hot-locks.md`), which the night cannot reach.

## Its figures

Three full-size runs on a fresh 32-core machine, alternating with `b2b81b7`. Every answer was right in all
six. Replicas had 2 GB each.

| | Commits a second | First minute | Second minute | Reports a second | Lag p99 | Dump | Cores stolen |
|---|---|---|---|---|---|---|---|
| `baseline` | 30,962 | 40,024/s, p99 28 ms | 21,719/s | 32,604 | 16.7 s | 478 MB/s | 0.3 |
| | 30,764 | 39,988/s, p99 99 ms | 21,315/s | 34,882 | 13.5 s | 519 MB/s | 0.2 |
| | 31,814 | 40,012/s, p99 160 ms | 23,426/s | 32,461 | 16.8 s | 521 MB/s | 0.9 |
| `b2b81b7` | 28,521 | 35,818/s, p99 6.1 s | 21,056/s | 29,138 | 2.6 s | 451 MB/s | 3.3 |
| | 28,063 | 31,062/s, p99 12.8 s | 24,988/s | 30,662 | 6.5 s | 465 MB/s | 4.6 |
| | 28,679 | 39,384/s, p99 515 ms | 17,738/s | 29,412 | 1.2 s | 438 MB/s | 3.2 |

233 bytes were logged a transaction. Separately, at `b2b81b7`, a dump of 3 million accounts taken under
load (714 MB, 1.3 s) restored into a new cluster in 6.1 s and passed `check.sql`.

## A longer time slice for workers: tried, removed

Thirty-second nights had p99s of 20 to 110 ms in most five-second windows. The guess was that a
synchronous replica's log thread waited out a report worker's turn, so `b2b81b7` gave workers a 4 ms
slice, which lets other threads preempt them. Commits were fewer in all three pairs, and lag was lower.
Each of its runs also had several times the stolen CPU, by chance or not, so this shows no gain rather
than a loss. It also carried the dead-range changes of `handoff-stress.md`.

## The second minute

All six runs collapsed in the second minute, which thirty-second runs had hidden. The guess was that the
replicas' caches fill. On another machine, with no stolen time, one run of each:

| Replica memory | Commits a second | p99 in each minute | Lag p99 |
|---|---|---|---|
| 2 GB | 34,475, falling from about 80 s | 7.2 ms and 14.6 s | 22 s |
| 4 GB | 40,035 | 7.7 and 6.2 ms | 105 ms |

So memory decides it. The mechanism was not traced. The likely one is that twelve replicas evict and read
at once on the disk that the log syncs to, and the dump's version walks are random reads. More memory only
postpones that, so a 30-minute night needs it solved. The same code gave three times the reports on this
machine as on the first, so compare only alternating runs.

## What was to be tried next

- Put log syncs before page I/O, and keep a dump's reads from evicting what replay needs.
- An old snapshot walks every version of a row since, up to the first anchor. After 30 minutes that is about
  15 random reads a row. Versions that no snapshot can see could be skipped when they are written.
- Lag: give a query's first slice priority over reports that have already run (`short-and-long-work.md`).
- Loading is one descent and one record a row, under twice PostgreSQL's speed. Append runs to a leaf.

`cache-pressure.md`, `old-snapshot-reads.md`, `short-and-long-work.md` and `commit-latency.md` say how those
went. [runs-for-0.1.0.md](runs-for-0.1.0.md) has `e1713d0` in turn with this baseline.

## Still open

- With 64 unthrottled clients on one host, Baton made 52,000 to 57,000 a second at any skew, so latency sets
  it. Spacing batches and napping workers were both judged between machines, at a fixed rate. They may cost
  a closed loop on loopback: 185,000 a second was seen before them with 256 clients, and 158,000 after with
  384. Time them alternately, and consider napping only when the spacing is long.
- The first minute is the worst in most nights. pgbench's start explains a stall of 50 to 100 ms, but not a
  p99 of 94 to 280 ms on the slower host.
- Lag's p99 rises from about 20 to 45 ms between 40,000 and 55,000 a second, while its median stays at 6.
  Not traced. The evictor's first touch of new memory takes up to a core across the replicas.
