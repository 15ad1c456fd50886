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

## Kept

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
