# Handing on a hot row's lock

## Problem

The design said that waiters queue in order and "a hot lock's next holder runs at once". The first
version granted the lock to the first waiter and woke it. On an 8-core virtual machine, with pgbench on
the same cores and two replicas 2 ms away, Zipfian payments stopped at 30,000 a second with a quarter of
the CPU idle. p50 was 4 ms and p99 170 ms, which is the shape of one long queue.

The hottest account takes 6.5% of payments, so that was 1,560 hand-overs a second, or 640 us each, for a
lock that is *used* for about 15. The rest was the next holder's thread waking up and finding a core.
Once a queue exists, every newcomer joins it, so it never drains: a convoy.

## Options

| | Zipfian, unthrottled | p99 | One account in 30% | p99 |
|---|---|---|---|---|
| Grant and wake (`b37046c`) | 30,300/s | 170 ms | not run | |
| Offer, let newcomers pass, spin 24 us before queueing (`8241ae7`) | 42,000/s | 36 ms | 24,100/s | 183 ms |
| The same, with up to 8 offers out for a long queue (`6e2fd11`) | 45,700/s | 32 ms | 25,900/s | 91 ms |
| That one, with 3 workers on cores of their own | 45,400/s | 16 ms | 44,000/s | 17 ms |

384 clients, one run of 10-14 s each, on different amounts of accumulated data. In the last line the
three workers were 96-98% busy, so the lock was no longer the limit at either skew.

Not built: running the next holder on the releasing thread. It is the literal reading of the design and
has no wake-up at all, but fibers would change threads, and with them every thread-local, timer and
socket registration.

## Waiters on the releasing thread first

With all 8 workers on that machine the convoy was still there: 46,800 a second unthrottled with p99 140 ms,
and 2.4 cores idle. `/proc/*/schedstat` gave the cause. A woken worker waited 100 to 400 us for a core,
because at 70% load the kernel stops searching for an idle one. Pinning workers or changing their priority
moved p99 between 14 and 141 ms with no pattern but that pinned runs were steadier, near 25.

A waiter whose fiber lives on the releasing thread needs no wake-up at all. It gets the row first, for up to
500 us of such hand-overs. A queue of L then drains about L/8 for each wake-up, so it limits itself. This has
most of the benefit of moving fibers, and none move. It replaced the several offers.

| 512 clients, one 8 s run each | Unthrottled | p99 |
|---|---|---|
| Several offers | 46,800/s | 140 ms |
| Own thread first (`02e9b41`, kept) | 57,700/s | 24 ms |

The same commit stopped a preempted request from yielding as soon as it ran again, often with the lock held.
The two were not measured apart.

The preference for the releasing thread was later [removed](bugs/waiters-out-of-order.md), since the manual promises order.

## Looking again in place of queueing

With order restored, the cached night on 32 cores still collapsed between 55,000 and 70,000 a second: two thirds of 1,024 clients
stood in one queue, with a quarter of the primary's cores idle. Counters in a scratch build gave the cost of a queued waiter: 120 to
270 us from its grant to its running, and then a hold of 170 to 210 us, several times the usual one (we infer cold caches). Meanwhile a
newcomer gave up after 24 us, which is less than one usual hold, so the queue took in more than it served.

Settings were switched every four seconds in one unthrottled night, two windows each:

| A newcomer that finds the row taken | Thousands a second | p99, ms | Queued a second |
|---|---|---|---|
| Spins for 24 us | 82, 91 | 229, 173 | 4,660 |
| Spins for 200 us | 74, 84 | 262, 229 | 3,560 |
| Lets its worker's other sessions run between spins, for 3 ms | 82, 94 | 152, 105 | 2,210 |
| The same, with workers pinned | 91, 88 | 85, 46 | 1,900 |
| That, for 20 ms | 80, 91 | 32, 25 | 80 |

At 55,000 a second, with 5 ms, at most two a second queued, and p99 was 5 to 9 ms in all 15 windows, pinned or not. So 5 ms is kept
(`txn/patience.h`), and pinning is not. A newcomer whose holder is asleep, as between an interactive client's statements, queues at once.

## Holders go first

A payment that finds a latch taken steps aside, and went to the back of its worker's queue with the hot row still locked. On a saturated worker that is over a
millisecond. So cold caches were the wrong guess for the long holds. A cheap request that holds a row now runs before those that hold none.

Settings were switched every 2 s under 512 unthrottled sessions on a quiet 32-core machine, two windows each:

| | Thousands a second | Queued a second | A waiter's hold, us |
|---|---|---|---|
| Neither this nor the 5 ms of looking again | 151, 155 | 2,730, 2,480 | 68, 68 |
| Looking again alone | 149, 155 | 250, 180 | 74, 60 |
| Holders first alone | 153, 159 | 250, 200 | 37, 33 |
| **Both** | 159, 159 | 190, 180 | 38, 33 |
| Holders first, and the next waiter's worker kept awake | 160, 158 | 180, 190 | 32, 34 |
| Holders first, and a spin of 200 us | 154, 157 | 150, 310 | 32, 36 |

A grant reached its waiter in 20 to 35 us in every row, so the last two had nothing to gain. At 90,000 a second, every setting drained the queue of a 0.3 s stall.

Beyond memory, with the disk saturated, the queue still fed itself unless newcomers looked again: a turn took 750 us, where it takes 60. We infer that a few holders
missed a page, and that their reads waited behind every newcomer's. So those reads, and the ones made on notice of a turn, now go first too.

## What it gives up

Strict order. A waiter can be passed while it wakes. If it arrives to find the row taken, it goes back to
the head and is then granted the lock outright, so it is passed for one wake-up, and on a hot row for one
thread's run. PostgreSQL lets
newcomers take a just-released row too.

It also cost a bug, found by rereading and not by any stress run. A writer that had stamped a row and was
*offered* a stronger lock on it counted as a holder, so its stamp was not entered, and as an offer, so a
newcomer could pass. The newcomer then read the uncommitted row.
`LockTest.AnOfferOfAStrongerLockDoesNotOpenAWritersRow` fails without the fix.

## Wrong guesses

- That the limit was the log's sync. `strace` showed 0.7 ms a write and none over 8 ms.
- That it was pgbench's two threads. Four and eight were slower.
- That more workers would help. With eight sharing cores with the clients, a preempted lock holder stalls
  everyone behind it, and the kernel's share doubles, because each request wakes a sleeping thread.
