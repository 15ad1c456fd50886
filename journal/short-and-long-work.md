# Sharing a worker between short and long work

## Problem

A replica must keep a dump going at 500 MB/s while 2,000 closed-loop sessions saturate its workers
with reports, and the reports' p99 must stay under 500 ms. Fibers that simply took turns would give
five dump sessions five parts in 172.

## First try, which failed

A fiber that used up one 200 us slice dropped to a long class, which had a third of the worker. The
guess was that this class would hold little but the dump.

It held nearly everyone. One report in ten takes 0.4 to 1.5 ms of CPU, and in a closed loop sessions
collect wherever they wait longest. Short reports never queued, so the 167 sessions piled up in the
long class and the dump shared it with them.

## Second: long after five milliseconds

Work stays short for 25 slices, about 5 ms, and takes turns there. COPY is long from its first row:
a dump's ranges take about as long as that threshold, so it would otherwise spend most of its life
among the reports. Long work gets a quarter. Slices are counted, not timed, so that being preempted by
another process does not demote a query.

One worker, 300,000 accounts, 167 pgbench sessions of the night's report mix, and five psql sessions
repeating `COPY accounts TO STDOUT`. Two runs of each. The machine was shared and heavily overloaded,
so trust the shares more than the times.

| | Dump's share of the CPU | `statement` p50, p99 | `range_summary` p50, p99 |
|---|---|---|---|
| Long after one slice (`0801cea^`) | 1%, 1% | 0.5, 74 ms and 2.3, 101 ms | 419, 790 ms and 572, 868 ms |
| Long after 25, and COPY at once (`0801cea`) | 23%, 25% | 22, 46 ms and 23, 39 ms | 103, 193 ms and 111, 225 ms |

The share is the dump's bytes times its CPU cost a byte when it runs alone, over the server's CPU time.

The price is the median short report on a saturated worker, which now waits one round of the others.
Scans of whole tables still leave the round after 5 ms.

## That round was the night's replica lag

The lag probe is a query, so it waited a round too: p99 was 105 to 240 ms against a target of 50, with replay
only a few milliseconds behind. Rows marked *small* are 4 replicas on 5 cores with 668 sessions; the others
are the full night at 40,000 a second. One run each, of 15 to 40 s, with compilers paused but other work
on the machine.

| | Lag p50, p99 | `statement` p99 | All reports' p99 |
|---|---|---|---|
| Turns, as above | 33, 237 ms | 97 ms | 218 ms |
| Least-served session first (`9220b06`) | 25, 283 ms | 98 ms | 328 ms |
| The same, small | 26, 220 ms | 75 ms | 254 ms |
| A request's first 300 us first (`83c3267`), small | 5, 69 ms | 22 ms | 380 ms |
| The same, with one worker a replica and not two (kept) | 7.5, 40 ms | 27 ms | 371 ms |

**Fair queueing between sessions failed**, and I had been sure of it. A quiet session does run next, once.
But a fair share of a saturated worker is about 5 us in each millisecond, so a 60 us query left the probe
in debt for 10 ms or more, and its retry paid that. Timing a plain `SELECT` beside it showed this: 4 to 7 ms
at the median with nothing to wait for.

**Kept: three kinds by the request's own work**, with no memory of earlier requests. The sessions now collect
among the reports that cost over 300 us, which is the first try's pile-up again, but apart from the dump. By
Little's law those wait 2,000 sessions over a tenth of the report rate whatever the order, so they take long
turns, which keeps their waits alike. The price is the reports' p99, and it is nearer its target of 500 ms on a
slow machine.

Work is counted between yield points, at most 100 us for each step. Otherwise a cheap query that the system
preempted would be sent to wait 300 ms.

## Sessions that are often costly

That price came due at once. On a slower machine, at 34,600 reports a second, their p99 was 834 ms, and a
probe that was counted as costly once waited as long. Little's law allows only one cure: the cheap reports
must share the waiting. But the probe must not, and in one request it looks the same as they do.

What differs is the session. `7c6f5e8` starts every request of a session in the middle kind if more than
about one in 25 of its recent ones was costly. One costly request alone changes nothing.

| Twelve replica machines, about 160,000 reports a second | Reports' p50, p99 | Lag p99 |
|---|---|---|
| By request | 4.4, 215 ms | 36 ms |
| By request and session (kept) | 12.7, 55 ms | 26 ms |

On one machine the reports' p99 went from 371 to 84 ms, and their median from 2 to 27.

## The same pile-up at the disk

At fifty times the memory a replica's disk is the limit, and reports' p99 was 800 ms or more. The wait metrics showed half of the sessions
queued for memory. The few scans that had it were slow, since reading ahead had a quarter of the disk, and each of their reads went to the back.

A four-core voter with 400 MB, 167 sessions and 20,000 writes a second. The options took turns in one process, three times each:

| Who goes first at the disk | p99 against the mean |
|---|---|
| Whoever asked first, with a quarter for reading ahead | 10 to 12 |
| The same, but reading ahead counts as awaited for those who hold memory | 7.3 to 9.8 |
| Reading ahead always counts as awaited | 7.1 to 11.7 |
| Those who hold memory | 5.4 to 16. Statements with many reads then did the waiting |
| **The oldest request, until it has had 5 ms of CPU** | 2.6 to 3.5, and once 7.4 |

In milliseconds the last was 225 to 789, against 1,027 to 2,906 in the turns between, at much the same rate. The median report went from 20 ms to 100 or more.
In an earlier trial of it, one of the two machines still had a p99 of 2.6 s for a minute after its restart, which was not traced.
Ordering writers' reads in the same way gained reports nothing, and was left out.
