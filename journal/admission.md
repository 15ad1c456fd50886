# Overload, and coming back from a stall

Two faults showed with thousands of sessions, on data three times the memory. 9,000 busy sessions took a node with `memory = "256MB"`
to 987 MB, where 591 are allowed. And after one account had been locked for 1.5 s, 5,000 sessions that offered half the capacity stayed
below that rate for as long as they were watched, with 4,996 of them queued for that row.

The figures are from three nodes and their clients on four cores of a busy machine, one run each. Compare them only within a row.

| | Most memory, 9,000 sessions | Made of offered, 20 s after the stall | Pages read for each |
|---|---:|---:|---:|
| Before | 987 MB | 6,964 of 10,087 | 2.2 |
| Waiting room alone | 570 MB | 1,798 of 8,939 | 2.1 |
| With notice of a lock's turn, and a cheaper deadlock check | | 3,143 of 3,142 | 1.6 |

In the first two rows' 12 s, the 9,000 sessions made 52,787 and 209,871 payments. On a later build, whose cache holds more, the notice alone was
taken out and put back in turn. Without it 762 and 4,981 sessions were still queued 20 s after the stall, with a p99 of 1.2 and 7.2 s. With it 0 and 3
were, with 0.12 and 0.61 s. The deadlock check was not measured by itself.

With 9,990 sessions paying as fast as replies came, the node made 9,797 a second where 192 had made 8,070, in 534 MB. With 5,000 offering 4,000 a second,
the rate was back at 90% 1.3 s after the primary was killed.

## What to limit

| Option | Outcome |
|---|---|
| A fixed number of transactions under way | Rejected. Waiters for one row fill every place, and an idle node then shuts everyone out. If the row's holder needs a second connection, that is a deadlock |
| The same, but a waiter gives its place up after a time | Rejected on paper. Places come free faster than a slow queue drains, so it never does |
| A limit that follows latency | Rejected. A hot row or a distant client raises latency with nothing used up |
| **Wait only for what is used up** | Chosen: 64 requests ready to run, 64 reading, or the memory of those that are parked |

Each worker has its own room, so an admission takes no lock and no atomic. A session that holds a lock never waits there.

The session that was served longest ago goes first. Exempting superusers would not have helped the operator, since applications
often log in as one. With 8,829 sessions waiting, a new one's query of `pg_stat_activity` took 0.07 s with its login. The 9,000 got
594 ms at the median and 849 ms at worst, and made 14,655 payments a second, where 192 sessions made 8,000 to 14,000 before and after.

If all that is under way is stuck, the room lets a session in on trial. The first design let one in every 50 ms, and another whenever
one ended. That defeats the limit on memory within seconds on a large machine, and spends its credit on requests that get stuck. Now the
pause grows to 400 ms, and a session that comes back from its trial goes on freely. Memory can still creep up by that much.

## The wrong guess

Admission was expected to cure the stall too. It did not: a request that waits at its first lock holds little memory, and uses no
time and no disk, so all 5,000 were let in. The queue was slow for two reasons of its own.

A pipeline fetches its pages before its first lock. After seconds in the queue they had been evicted, and were read again one by one
while the row was held. Touching them now and then would pin more than the cache holds. Fetching them together after the grant still
leaves a read inside each turn. So every eighth grant wakes those of the next 32 waiters that had joined a long queue, and they fetch again.

Each waiter also looked for a deadlock once a second, which locks all 512 shards of the lock table. It now first looks whether any holder
of its lock is waiting at all.

## Several requests in a turn

On a quiet machine with 32 cores, `bench/run_peak.py` served 9,990 sessions only four fifths of what 512 make, where nine tenths is the aim. A profile on two busy
cores showed a small extra cost, spread over whatever first touches a session's state. So the guess was cold caches, and a session was given eight requests in its turn.

| Three runs in turn | Transactions a second |
|---|---|
| One request | 102,700, 104,000 and 108,700: 75%, 82% and 78% of capacity |
| Eight | 98,700, 98,100 and 101,500 |

With eight, 6,400 to 8,700 sessions were waiting for a lock, where none had on two cores. That points at the hottest account's queue, which the waiting
room does not bound, and not at the room itself.

That was right: the row's holders [lost their place on their workers](hot-locks.md#holders-go-first). With settings switched every 2 s in one run, where
512 sessions had just made 147,000 to 156,000 a second:

| Thousands a second, in two passes | Holders in order | Holders first | p99 then, ms |
|---|---|---|---:|
| One request in a turn | 127, 136 | 138, 138 | 100 |
| **Four** (kept; five windows in each pass) | 108, 129 | 146 to 159, 130 to 142 | 310 |
| Eight | | 148, 138 | 600 |

Before, a request cost 84 us among 9,990 sessions and 69 among 512, with half of the difference in the kernel. A turn also saves three
wake-ups in four. Its price is a longer wait for the turn. In the second pass four gained nothing over one, and we do not know why.

## An hour of it

2,000 pgbench sessions paid as fast as replies came for an hour, with three nodes of 128 MB on two cores and the disk of a busy machine. They left out
the transfer's row, to spare the disk. All 23.2 million payments succeeded, the balances added up, and the primary neither handed over nor called itself slow.

That ran over loopback, which no link's rule counts. So each node was given a network of its own, capped at 24 Mbit/s by `tc`, and the overload followed 15 s of light load. That
[found a needless handover](slow-machines.md#a-slow-link-under-a-rising-load). With the fix, the link carried 23.1 Mbit/s for an hour and dropped 809,000 packets. There was no handover,
and every node ended with exactly the 26.8 million payments that had been acknowledged.

Another hour had three page servers and no cap, with everything on two cores of a very busy machine. It too had no handover, and kept exactly its 38.0 million payments.

On a quiet machine, `bench/run_peak.py` has since served 93% and 95% of the capacity on full copies, and 99% with page servers.
