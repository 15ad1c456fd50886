# Confirming every reply of a primary

A primary's reads wait for a voter to say that it has not been replaced. Row counts did not, so that an interactive payment would not hold a hot row
through that round trip. A test with a stopped clock then got [`UPDATE 1` for a deleted row](bugs/deposed-primary-counted-a-row.md).

Without a clock there is no way round one message after the request. A primary that has heard nothing since is in the same state whether or not
a successor committed just before. What can be chosen is when that message goes, and who shares it.

| Option | Outcome |
|---|---|
| Let counts through, since they can never commit | The bug. A client can act on a count before it commits |
| Confirm a transaction's first statement only | Wrong under READ COMMITTED. It is `BROKEN_ONCE_A_TRANSACTION` in `models/confirmation.pml` |
| Use the round that is under way | Wrong, as `BROKEN_ROUND_UNDER_WAY` shows |
| Ask when the reply is ready | Right, but the statement has its lock by then, and holds it through the round trip |
| Ask as every statement arrives | Not built. Payments in one piece would keep rounds going that nobody waits for |
| **Ask as a request's last statement arrives, if that is in a block** | Chosen. No commit will stand in for that one |

The answer may be older than the lock, and than the row that the statement then reads. The model shows that this is enough: a successor's commit
after the request was sent is concurrent with it.

## Round trips under a hot row's lock

These follow from the protocol, and `tests/pgwire/confirmation_test.cpp` checks the first three.

| The payment | Before | Now |
|---|---:|---:|
| Is sent in one piece | 0 | 0 |
| Is interactive, changes the hot row last, and queues for it for a round or longer | 0 | 0 |
| The same, and finds the row free | 0 | 1 |
| Each further change after the hot row's | 0 | 1 |

So an interactive payment should change its hottest row last. A savepoint, or the first `Parse` of a named statement, now costs a round in a pipeline too,
since replies before it must be settled while they can still be withdrawn.

## Questions and CPU

Three nodes and pgbench shared four cores of a busy machine. A payment was `BEGIN`, an update, an insert, an update and `COMMIT`, prepared, 16,000 times.
One run each, and nothing was timed. Questions are the segments that the primary sent on its two connections for confirmations.

| Payments | Questions each, before and now | The primary's CPU, µs each | Of that, asking | A voter's CPU |
|---|---:|---:|---:|---:|
| Interactive, 1 client | 0 → 6.0 | 534 → 1,040 | 297 | 167 → 295 |
| Interactive, 32 clients, one hot row | 0 → 3.9 | 362 → 478 | 116 | 82 → 118 |
| Interactive, 32 clients, no hot row | 0 → 2.9 | 200 → 284 | 79 | 45 → 78 |
| In one piece, 32 clients, one hot row | 0 → 0.02 | 83 → 70 | 1 | 20 → 19 |

The last row's difference is noise. Each voter has one question under way at most, so the cost for a payment falls as the load or the distance rises.

Both voters are asked each time, which is why one client's three changes take six questions. A busy worker now [asks only one](#making-a-round-quick).

## Timed on an idle machine

`bench/run_night.py --only writes --replicas 2 --rate max --seconds 15` ran on 32 cores, three times each for 0.5.0 and `50ec531d`, in turn. These are medians.

| Payments | A second, before and now | p99, ms | The primary's CPU, µs each |
|---|---:|---:|---:|
| `--form interactive` | 40,754 → 27,386 | 3.7 → 11.8 | 165 → 235 |
| The same, with `--skew house` | 8,169 → 5,390 | 35.9 → 54.3 | 361 → 569 |
| `--form pipelined` | 51,439 → 54,253 | 2.1 → 2.0 | 92 → 88 |

The ranges of the interactive rates do not overlap, and those of the pipelined ones do. The commits differ in much else, so that the confirmations cost this third is likely, not shown.

`--size 10gb --seconds 40` ran three times each for 0.5.0 and `ba1d73e3`. After its first 2 s, the writes' p99 was 23, 21 and 19 ms before, and is now 286, 18 and 3,642 ms.
The first of those lost 1.8 cores to the host. The last committed only 37,011 payments a second, and its cause is unknown. The longest stall rose from 158–198 ms to 249–322 ms.
Three more of each, with `dba5cdf4`, gave 19, 16 and 81 ms before, and 1,355, 20 and 22 now, with stalls of 155–193 and 253–456 ms. The worst lost 1.4 cores.

## Making a round quick

Turning the changes below off again showed that confirmations were indeed the cost. It also doubled the night's stall at its start, where 1,024
sessions prepare their statements one at a time. A `Parse` that succeeds says that its tables exist, and no round can serve two requests of
which one follows the other's reply. So the round itself had to get cheaper.

A round woke four threads: the asker, the voter, the asker again and the worker. On these virtual machines a wake-up takes about 50 µs, and the
messages about 10. So a confirmation cost more than the client's own round trip, and a hot row is held through one or two of them.

| Step | What it removes |
|---|---|
| **Lines.** A worker that asks 20 times in 100 ms gets a fiber and a connection to one voter. The threads stay for the rest, and for a line that is 1 ms late | Two wake-ups, and half of the messages |
| **Priority.** The voter answers at the priority of commits | Its wait behind reports |
| **The voter polls** for 200 µs after an answer, if the last two questions were that close. All lines go to one voter, so that they are | Its wake-up |
| **The worker polls** for 100 µs after a question, and for 200 µs after the answer, if the last answer took under 400 µs | Its wake-up, and that for the client's next request |

The commits "Try lines from each worker to a voter" and "Try one voter, a higher priority and longer polling" have a switch for each. They ran in turn
with 0.5.0 on 32 cores, three times for 3 or 4 s, with `--only writes --replicas 2 --rate max --form interactive`. Payments a second:

| First trial, 500,000 accounts, lines to both voters | Zipfian | `--skew house` |
|---|---|---|
| 0.5.0 | 37,100, 36,400, 32,900* | 8,700, 8,500, 7,100* |
| The threads alone | 20,600, 19,800, 13,500* | 5,000, 4,800, 4,500* |
| Lines | 24,500, 22,800, 10,300* | 5,700, 5,500, 4,400* |
| And voters poll for 100 µs | 27,100, 27,700, 23,700* | 6,000, 6,100, 5,400* |
| And workers poll for 60 µs, and ask before their other requests | 29,600, 25,900, 16,200* | 6,500, 5,800, 4,600* |

| Second trial, 300,000 accounts, lines to one voter | Zipfian | `--skew house` | The primary's cores, there |
|---|---|---|---|
| 0.5.0 | 42,100, 24,200*, 12,500* | 9,900, 7,000*, 6,400* | 3.0 |
| The voter polls | 28,100, 16,800*, 17,800* | 6,600, 4,800*, 4,600* | 2.8 |
| And the worker, for the answer | 28,000, 16,400*, 18,600* | 7,500, 5,300*, 5,400* | 3.1 |
| **And after the answer** (kept) | 29,200, 23,600*, 18,100* | 8,700, 7,400*, 6,000* | 4.4 |
| And it asks before its other requests | 28,600, 14,100*, 14,700* | 7,900, 4,600*, 6,600* | 4.1 |

| The longest stall of `--size full --accounts 300000 --seconds 6`, in ms | |
|---|---|
| 0.5.0 | 157, 570*, 542* |
| The threads alone | 339, 306*, 777* |
| Lines and priority | 252, 230*, 661* |
| **And all the polling** | 199, 175*, 624* |

A star marks a round of runs in which the host kept the machine's cores waiting for 12 to 88 s in all, so the second trial rests on one quiet round.
In that, the hot row has **0.87** of 0.5.0's rate and Zipfian payments **0.69**, where the threads alone had 0.57 and 0.55 in the first. The target was 1.
Zipfian payments fill the primary's cores, where polling gains nothing and each question still costs a system call. The price is a core on one voter, and up to 1.4 on the primary.
Nothing was timed between machines.

Three quiet rounds then compared the finished code with that before it. Zipfian payments rose from 18,800, 19,900 and 20,500 to 26,800, 27,400 and 23,100, and the hot row
from 5,300, 5,500 and 5,200 to 6,600, 6,600 and 6,700. Pipelined ones were 46,900, 50,900 and 51,700 before, and 44,500, 48,700 and 50,300 after, with much else changed between the two.
The hot row's rate and CPU were those of a worker that does not poll. A guard for nodes with few cores had counted the thread's cores, and a pinned worker has one. That is mended, and was not timed again.

| Also | |
|---|---|
| Lines brought stalls of 25 to 30 ms | They were gone in the second trial, which grows the table of descriptors before any thread starts. The likely cause is the kernel's wait for a grace period as it doubles that |
| Counting the log's acknowledgements as confirmations | Not built. They come after the voter's sync, so a question sent at the same time is always back first |
| Not asking if another worker's question will do | Not tried. It is the next thing for Zipfian payments, and trades a system call for a wake-up |

## Shortening a hot row's turn

A round cannot be saved, but the wake-ups that 0.5.0 also paid can. The commit "Try attending to the holders of awaited locks, and sharing questions" has a switch for each step.
They took turns on a quiet 32-core machine, three times for 2 s, with 64 interactive clients, a million accounts and the night's mix. Thousands of payments a second:

| Each adds to the one before | Zipfian | One account in 30% | The primary's cores, there |
|---|---|---|---|
| 0.5.0, the lowest and highest of six | 38.8, 41.9 | 8.0, 9.4 | 2.6 |
| No confirmations, for comparison | 38.8, 39.8, 41.8 | 8.1, 8.2, 8.4 | 2.6 |
| As above, with the mended guard | 32.6, 32.5, 35.2 | 9.1, 9.0, 8.9 | 3.8 |
| A worker polls for the holder of an awaited lock, and between fibers if it is busy | 33.3, 35.6, 35.1 | 9.9, 8.9, 9.5 | 4.2 |
| The next waiter's worker stays awake | 34.9, 34.0, 35.6 | 11.7, 10.7, 10.6 | 4.6 |
| **Such a holder's question leaves before its statement runs** (kept) | 37.1, 33.8, 35.8 | 11.8, 10.5, 11.1 | 4.7 |
| A line wakes other workers after its own replies | 36.9, 35.9, 36.5 | 10.9, 11.2, 12.3 | 4.8 |
| Holders and lines run first | 35.3, 36.9, 36.1 | 11.4, 11.7, 10.9 | 4.8 |
| One line asks for all who hold no awaited lock | 31.9, 35.3, 34.6 | 9.9, 11.4, 10.4 | 4.0 |

The late waking is within the noise, and could hold up a sleeping worker behind another's long query, so it is not kept. In a later run the finished code made
34.3, 34.3 and 35.4, and 10.8, 10.8 and 11.4. Lines to both voters made 33.1, 32.8 and 35.3 there, and polling three times as long changed nothing.

So one hot account has about **1.25** of 0.5.0's rate, for two more cores, and Zipfian payments **0.86**, which misses the target. We had taken those for bound by their hottest row, since both loads
had lost the same third. They are bound by 64 clients' latency, and three rounds add about 0.2 ms to a payment's 1.6.
