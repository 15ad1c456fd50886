# Long scans when the data does not fit

**Method.** One standalone node with two workers, 8.4 million accounts and `memory = "205MB"`, which is ten times, after half a million of the night's
transactions. CPU is the workers', from `/proc/*/schedstat`. The machine and its disk were overloaded, and the same run varied by a third within the hour, so
compare only within a table.

The range summary was over half of the mix's CPU, at 3,700 to 4,700 µs. A third of that was rebuilding rows, though scans could already read columns.
They did so only for numbers, and only from leaves with no queued change, and beside writes there are hardly any such leaves.

| Change | Gain by itself |
|---|---|
| Columns take the overlay's updates as patches, and text is decoded only as far as the last wanted column, and only for rows that pass | The summary went to 2,600 to 2,900 µs, not in turns. A wider table of symbols for scans came with it |
| A long scan's leaves go from the read's buffer to the scan, and enter a full pool only at their third recent miss | Below |

| Summing a column from disk, ns a row, all threads, twice in turns | |
|---|---|
| Through the pool | 124, 125 |
| Past it, in batches of 4 to 35 leaves, each trimmed to the wanted columns | 92, 93 |
| At least 32 leaves | 85, 88 |
| **The same, not trimmed.** It was kept with at least 16, since each scan holds two batches | 82, 89 |
| 128 leaves, trimmed | 77, 90 |

**Wrong guess: the copies matter.** Trimming leaves a seventh of the bytes, and cost as much as it saved. What is left is flat: the kernel is over a fifth, and no
function has more than 7%.

Decoding in the read's callback would save one more copy. It runs outside any fiber, where long work would escape the scheduler's ranks, and was not built.

## Against 0.3.0

In turns, all threads' CPU. The mix ran for 8 s from 32 sessions beside 1,000 transactions a second, whose CPU and reads are counted in it.

| | 0.3.0 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| A report of the mix, µs | 572, 629, 566, 580 | 414, 414, 503, 380 | 0.72 | 0.55 |
| Its reads | 23 to 24 | 17 to 18 | | |
| Summing a column, ns a row | 183, 212, 189 | 66, 94, 91 | 0.48, and 0.33 in two turns an hour before | 0.2 |
| A megabyte of `COPY`, µs | 2,894, 2,843, 2,892, 2,737 | 2,643, 2,478, 2,352, 2,390 | 0.85 | |

**Both targets are missed.** A summary still reads 240 whole leaves for a twentieth of their bytes. Reading only a leaf's columns would need a checksum for that part alone.

Columns were then unpacked with AVX2, and a passing leaf copied once. By the profile that saved about a tenth of a sum. Against 0.3.0 again, on a machine as busy:

| Ratio | The mix | The sum |
|---|---|---|
| With no writes beside it | About 0.5 | About 0.25 |
| `bench/time_reports.py`, beside 500 transactions a second, three turns | 0.60, 0.63, 0.74 | 0.31, 0.35, 0.40 |

So beside writes both are still missed. The checksum is 14% of a sum. Putting short texts first in a row might save 6% of the mix. Neither format was changed.

With all cached, on one node, a statement took 46 µs in both versions, the newest holds 22 to 28, the recent activity 326 to 381 against 460 to 493, and
a summary [less](column-chunks.md#when-chunks-are-made). So the reports' own CPU does not now explain why the cached night served a fifth fewer than 0.3.0. The replicas'
cores are the next suspect.

## Fewer requests, and less for each leaf

The machine was too busy for timing, so these are shares of a sum's profile, which move by a few points between runs.

| Change | Seen |
|---|---|
| A leaf is checked once, and not measured when no row is wanted. Its excerpt reuses memory | Those functions fell from about 8% to 3% |
| Reads of up to 256 kB into a huge page | Pinning pages fell from 3.8% to 1.6%, but the kernel stayed at 26% |
| A read bridges 20 kB, and not 8 | The kernel fell to 21% |
| In a full pool, chunks wait for a stripe's fifth scan | Before, a run of the mix made 860 chunks, and only about 35 stripes were read from older ones |
| Batches of up to 96 leaves if their tails are dropped; a direct hash for `char(2)` and `char(3)` | Not measured; 2.7% of the mix fell to 2.1% |
| Prefetching the next leaf's blocks before its checksum | None. Removed |

**Wrong guess: requests were short because the buffers were.** They averaged 31 to 37 kB. A leaf of `accounts` is 9.5 kB, so each one that was cached or had been rewritten cut a read in two.

[On a quiet machine](figures-of-earlier-releases.md#reports-beyond-memory-and-on-many-replicas-on-030-and-040) the sum is 2.0 to 2.8 times as fast as 0.3.0's, and the mix takes 0.65 to 0.71 of its CPU. **Both still miss,
and these changes show no gain there**, though the code before them was never timed on that machine. The checksum and the kernel are now 38% of a sum, and both go by the bytes read. So five times needs
columns that can be read and checked apart from their leaves' texts, which is a new format.
