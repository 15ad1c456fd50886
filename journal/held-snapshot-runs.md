# Holding a snapshot under 40,000 transactions a second

These runs were made for release 0.1.0, before pages were packed and cleanup went in leaf order. They showed that
throughput holds under an old snapshot, and that p99 does not always.

Each figure is from one run, on virtual AMD EPYC machines. Every answer was checked, and right.

## Four minutes, on one quiet machine

    bench/run_night.py --only writes --replicas 2 --rate 40000 --clients 256 --seconds 360 \
        --window 20 --memory 2GB --hold-snapshot replica --hold-margin 60

32 cores, with the primary on 8. Every 20 s had 39,910 to 40,070 commits a second. The run spans three
turns of checkpoints, and outgrows the caches.

| In ms, over windows of 20 s | p99 | Worst p99.9 | Longest stall |
|---|---|---|---|
| The minute before, with the clients' start | 2.8 to 5.3 | 26.9 | 26.7 |
| Held, but for the last window | 2.0 to 2.5 | 6.0 | 3.7 |
| Held, the last window | 7.0 | 25.0 | 7.1 |
| The snapshot is read through and released, and cleanup runs | 7.6 | 14.6 | 8.5 |
| The 40 s after | 2.1 to 2.2 | 4.8 | 3.2 |

## Thirty minutes, on separate machines

    bench/run_night.py --only writes --rate 40000 --clients 512 --seconds 2160 --window 10 \
        --hold-snapshot primary --hold-margin 180 \
        --primary HOST:PORT --replica HOST:PORT --replica HOST:PORT

The primary has 8 cores and `memory = "12GB"`, and runs the clients too. Two replicas, 2 ms away, have 2
cores and 6 GB. PostgreSQL had machines of the same sizes, 8 GB of buffers, 64 clients and no rate limit.

![Commits a second, with a snapshot held from 180 to 1,980 s](held-snapshot.svg)

| | Held on the primary | Held on a replica | PostgreSQL 18 |
|---|---|---|---|
| Commits a second before, worst minute | 39,975 | 39,927 | 4,419 |
| While held | 39,867 | 39,941 | 621 |
| A minute's p99 before, in ms: best, median, worst | 9.6, 23, 28 | 16, 19, 22 | 282, 291, 331 |
| While held | 12, 95, 545 | 9.1, 15, 50 | 326, 896, 1,415 |
| In the minute of the release | 4,080 | 44 | 302 |
| In the two after | 491 and 438 | 24 and 37 | 339 and 380 |
| Worst p99.9, held and at the release, in ms | 627 and 4,168 | 79 and 206 | 3,081 and 883 |
| Longest stall, the same | 24 and 33 | 38 and 6 | 192 and 582 |
| Most resident memory, primary and replica | 9.7 and 4.8 GB | 9.6 and 4.8 GB | |
| Page files at the release, and after | 12.0 and 6.3 GB | 12.0 and 6.2 GB | |
| Time that they took to fall | 33 s | 22 s | |

Throughput holds. **p99 is not within 10% in every minute**: only the replica's median is. 40,000 a second
is close to all that these machines can do, and p99 drifts as much with no snapshot held. Just before the
release, the driver reads all of the snapshot's tables again on the node that holds it. The run on the
primary used an earlier build, with slower hand-over of hot rows and slower removal of files.

## Space and old reads

`bench/run_handoffs.py space --megabytes 200`, with three nodes on one busy 32-core machine.

| | |
|---|---|
| A snapshot over 200 MB of updates is released | Page files fall from 259 to 63 MB in 2.7 s |
| The same over deletes | From 306 to 5 MB in 3.6 s |
| 1,200 MB of churn, with no old snapshot | Page files stay under 20 MB, and the log levels off at 1.2 GB |
| Cleanup's CPU for 100 MB of churn, beside 20 and 200 MB of idle rows | 0.05 s, and 0.04 to 0.06 s |
| Reading a row updated ten million times since the snapshot, on a quiet machine | 0.43 ms at first, then 0.20 ms |
