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

Both voters are asked each time, which is why one client's three changes take six questions. Asking the second only when the first is late would halve that.
It would also make a busy primary's replies wait for the rest of a round more often, so it needs timing between machines, and was not tried.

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
