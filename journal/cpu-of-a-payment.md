# The primary's CPU for a payment

## Problem

[Packed leaves](packed-leaves.md) took the unpacking out of a miss, yet at ten times the memory a transaction still cost the primary 117 µs, against 120.

## Method

A standalone node with two workers, 8.4 or 10.5 million accounts and 250 to 300 MB, after merging had begun, under the night's pipelined writes from 128 clients.
The machine was shared and has no hardware counters, so totals moved by 10% and more. A step's gain is therefore its functions' part of a
`perf record -e cpu-clock` profile, in which all was about 84 to 110 µs. Instructions are from callgrind: 71,600 for a cached transaction, with no function above 4%.

## What gained

| Step | Before, µs | After | Cause |
|---|---|---|---|
| Several chains for a group of queues | 6.4 | 2.2 | Eight pages shared one chain, and a miss followed all 16 chunks of it at 180 ns each. Now a chain is 3 to 6 chunks long, whatever the memory |
| Clearing the wide registers after the checksum | 6.7 | 3.6 | That is the time to apply a queue. Debian's xxHash returns from AVX-512 code without `vzeroupper`, and two thirds of one function's samples lay on its first SSE store. AMD's cores have no such stall |
| Applying a queue in slot order | 3.6 | 2.6 | Each change searched the overlay and moved its end |
| Room for the next change at a load | 0.6 | under 0.25 | The overlay was moved at once |
| The evictor offers long queues to the merger | 2.8 | 1.6 | That is the merger's thread. Reads fell from 1.34 to 1.29 |

Fewer steps through a root, a table of lock modes, searching a packed leaf by one field and opening its symbols eight at a time were not timed apart: each is under the noise.
With them, and with the features that came meanwhile, a cached transaction takes 70,600 instructions.

For the chains, larger chunks would waste a third of the queues' memory at fifty times, and links kept apart stay in the CPU's cache only on a small node.
The evictor could have written such pages itself, but a few at a time, and with every miss waiting behind its writes.

## What did not

| Try | Result |
|---|---|
| A build guided by a profile of this very load | 67 and 71 µs against 74 and 74, in turn. Not worth two builds and a training run: the misses are of data, not of code |
| The same with link-time optimization | g++ 12 grew to 42 GB and was killed |
| Prefetching 8 KiB of a fiber's stack as it resumes, where its session lives | 84 µs against 82, as medians of 14 alternating windows |
| Prefetching the slots, overlays and headers that look-ahead had found | 84 against 82 |
| Handing look-ahead's leaves to the statements | Not built. The later descents are 2.5 µs, and half of that is misses on the leaf itself |
| Allocating nothing for a miss | Not built. `malloc` is 0.3 µs in all |
| A cache of rows for writers | Not built. By arithmetic it saves 0.14 read and 2.5 µs, and the payer's read is waited for anyway |

## A thousand sessions

The tries above had 64 sessions for a worker, which probably stay in its cache. The night has more, and a profile of it showed about an eighth of the time in first touches
of a session's stack, statements and portal. So prefetching was tried again, with 1,024 sessions on three workers of a loaded Xeon, cached, at 24,000 a second.
Settings took random turns of 0.15 s, 36 or 60 each. Five turns of the same setting differed by up to 2%.

| Prefetched | Workers' CPU, against none |
|---|---|
| The innermost kilobyte of the next fiber's stack | 0.99 |
| The conversation and session | 1.00 |
| The last request's statements, and the portal | 0.98 |
| Those three | 0.96 |
| With all 9 kB of the next fiber's frames | 0.96 |
| The three, with 6 or 12 kB of stack that the request's calls will use | 0.95, 0.95 |
| **The three, 6 kB, and the page that a switch looks at**, in a later run | 0.91; 0.92 without that page |

## Fewer reads for payees

At ten times the memory, 97% of a primary's misses are leaves of `accounts`. A simulation of the clock, with 250,000 leaves and room for 18,000, gave 1.10 reads
a transaction. More credit for a change gave 1.09, and remembering how often absent pages were used gave 1.07, with over twice the clock's work. Neither is built.
Reading 7.5 kB at any sector was no quicker in `fio` than 12 kB in whole blocks.

A node on reused data has full queues from its first second. With 8.4 million accounts and 205 MB, reads rose from 1.09 to 1.20 as the queues took their share, and merging added
0.1 page written, which every replica must write too. That, with a cold cache, is part of why later runs are slower. It does not explain all of a fall from 58,900 to 35,600 a second.

## Misses under a hot lock

Look-ahead knew only named prepared statements. With unnamed ones, 20 of 53 sampled holders of a wanted row were waiting for a page. It now
finds their plans by text, and those of a script by [pattern](plans-across-literals.md), and 60 samples found no holder at all.

An interactive payment is not helped. Of 131 sampled holders, 73 were waiting for their client and 36 for a page, whose key arrives only after the first
row is locked. Putting off the first lock would let two clients both be told that they hold a row. Giving such a holder's read the first place was not tried.

## Fewer batches among many sessions

A profile of cached payments at 40,000 a second from 1,024 sessions, on a quiet 32-core EPYC with two replicas, gave the workers 48% in our code and 32% in the kernel,
and the log's five threads 17%. Sleeping and waking alone were 27%. No function of ours had over 1.4%. A batch held about 13 commits, so a worker woke for fewer than two.

[Wider spacing](rounds.md) had gained nothing before, but those clients each waited for their reply, and their batches were large already. A fixed delay would slow just such clients.
So the spacing is now a sixteenth of the time between one session's commits, up to 1.5 ms, and shrinks below 30,000 commits a second (`runtime/leisure.h`).
It ends while sessions wait for the log with locks that others want. Settings took turns within each of three runs, two windows of 1.4 s each:

| Batches at least | The primary's CPU, µs | A voter's | p50, ms | p99, ms |
|---|---|---|---|---|
| As before, about 0.3 ms apart | 119, 118, 117 | 15.0, 14.8, 15.3 | 1.27, 1.20, 1.15 | Not comparable |
| 1 ms | 103, 98, 94 | 9.9, 8.8, 8.7 | 1.86, 1.71, 1.71 | 3.2, 2.8, 2.9 |
| **1.5 ms** | 93, 83, 81 | 8.8, 7.8, 7.4 | 2.30, 2.23, 2.21 | 3.6, 3.4, 3.4 |
| That, with naps of 2 ms | 92, 84, 81 | 8.5, 7.7, 7.4 | 2.34, 2.28, 2.23 | 3.9, 3.8, 3.6 |

That is 0.69 to 0.78 of the CPU, for a millisecond more. **The first row may be too high:** its first window held the end of pgbench's start, with a backlog of up to 100 ms.
0.5.0 was not in this run. In an earlier one, 64 unthrottled clients cost it and this release the same 76 µs, and those get no spacing. Nothing was measured beyond memory,
where batches are already 0.75 ms apart, so less is to be gained.

**In the whole night it gains far less.** In turn with 0.5.0, three times, a transaction took 92, 95 and 90 µs against 99, 101 and 99, and the median rose from 1.5 ms to 2.5
([figures](../docs/performance.md#with-the-data-in-memory)). So the first row above was too high, or this release's other changes cost what the spacing saves. They were not told apart.

Having the log's writer send to the voters itself was not built. By the profile it saves 2.5%.

## What is left

Of 74 µs: the statements' execution 18, the session and protocol 11, sockets 6, look-ahead 5, submitting reads 6, taking pages in 8, the log's writer 8 on that busy disk,
eviction 4 (half of it packing index leaves again) and merging 2.
