# The night's first two seconds

## Problem

At 100 GB the payments' p99 was 861 ms in the first minute, and 22 and 19 in the others. Nothing committed for the first half second.
The floor leaves out two seconds, but the backlog outlasted them.

## What happens

A timeline of the writers' log showed it. pgbench first spends 5 s on 1,024 logins, which is before its schedule starts. Each of its three threads then
prepares 7 statements for each of its 341 sessions, one round trip after another, and does nothing else meanwhile. So the backlog is 2,390 round trips,
which was 410 ms on an idle machine and 590 to 790 in the night. Parsing is about 20 µs of each. The rest is waking cores, and [a confirmation](confirming-every-reply.md).

The backlog then drains at whatever the primary and pgbench can do beyond 40,000 a second. On a quiet host both are full at 50,000 to 57,000.
To be gone by 2.5 s, which a p99 of the first minute needs, it must be under about 500 ms. When the host took 2 or 3 cores, the limit was 40,000 to 43,000, and no start is short enough for that.

## Options

`--size 100gb-on-disk --accounts 60000000 --memory 600MB --page-server-memory 2GB --seconds 15`, on a quiet 32-core EPYC, with a switch for each. One run each, in this order.

| | Longest stall, ms | Backlog at its worst | Commits a second while it drains | p99 of the third second |
|---|---:|---:|---:|---:|
| As it was | 374 | 743 | 50,000 to 58,000 | 679 |
| [Longer pauses](cheaper-loans.md) between questions for pages | 354 | 626 | 52,000 to 56,000 | 346 |
| No confirmations, only to see their share | 277 | 392 | 57,000 | 8 |
| **Workers poll for 1.5 ms** after a `Parse` or a question | 201 | 445 | 51,000 to 52,000 | 126 |
| Workers not pinned | 455 | 832 | 47,000 to 51,000 | 635 |
| Seven workers, and a core for the other threads | 386 | 619 | 49,000 to 55,000 | 373 |
| As it was, again | 398 | 647 | 47,000 to 51,000 | 427 |
| **Polling and longer pauses** | 292 | 560 | 55,000 to 56,000 | 152 |

A worker polled for 100 µs after its question. But a voter with one core does not poll, so the answer came just after the worker had gone to sleep.
Now a named `Parse` keeps its worker awake for 2 ms. An allowance limits that to a hundredth of the time, with two seconds saved up, so an application that always prepares costs an idle node little.

| Not done | Why |
|---|---|
| A `Parse` that needs no confirmation | Its success says that the tables exist, so a deposed primary would answer stale |
| Letting a `Parse` pass the queues | We guessed that the later ones wait milliseconds behind payments. But while pgbench waits it sends nothing, and by the backlog's growth they take about 250 µs, against 120 with no confirmation. It might save 60 ms |
| Asking for the confirmation before parsing | It could hide at most the 20 µs |
