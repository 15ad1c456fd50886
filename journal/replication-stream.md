# When the synchronous replicas' senders wake

The log's listener fires when a sync starts, when it ends and when the saved position moves. Sending
at each gives the least delay and the most packets. We tried two ways to send less, with a throwaway
program that ran real nodes without SQL: 512 fibers on 8 cores offering 60,000 commits a second of
about 200 bytes, to 12 replicas, twice for 10 s each. The machine was shared, at a load of 13 to 24.

| Senders wake | Primary's cores in senders and report readers | p50 | p99 |
|---|---|---|---|
| At every event | 0.53, 0.36 | 1.1, 4.6 ms | 16, 38 ms |
| When a sync starts | 0.34, 0.33 | 1.7, 3.3 ms | 14, 17 ms |
| At every event, at most each 400 µs | 0.42, 0.44 | 1.1, 1.3 ms | 16, 14 ms |

An earlier run of the first, on a quieter machine, had 0.62 cores, 0.8 ms and 9 ms. So the latencies
are noise, and the most to gain is about a quarter of a core in eight. We kept the first, which is the
simplest and never holds a byte back. The other two were edits of a few lines and were not committed.
The choice is worth measuring again on a quiet machine.

With 2 replicas instead of 12, the second variant used 0.27 cores. Ten replicas that get a batch every
5 ms therefore cost the primary under a tenth of a core at 11 MB/s, so the
[relay tree](relay-tree.md) matters only for larger clusters.

## Congestion control

On separate machines whose default was BBR, commits stalled in a run of gaps (30, 10, 12, 10 and
10 ms) every 10 to 20 s. That fits BBR's probe of the round trip, which holds a connection to four
packets for 200 ms. With the system set to cubic, 32 s showed none of it; there was one run of each.
Peer connections now ask for reno before they connect, since any process may choose it. Reno itself
has not been measured there.
