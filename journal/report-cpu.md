# Where a report's time goes

## Problem

Reports and the dump take most of the night's cores. On one core, with 3 million accounts, the four
reports cost about 43, 26, 420 and 1,160 µs, so by weight `range_summary` is half of the mix,
`statement` a quarter and `recent_activity` a fifth. A third of `range_summary` is the copy of each
leaf from memory, and half of `statement` is searching nodes.

Timings on shared machines moved by a factor of two within minutes, and twice pointed the wrong way.
What settled the search was choosing a variant at random for each batch of lookups, in one process
under the real mix, and adding up each variant's cycles.

## Searching a node

| Search | Cycles for a lookup, in three samples |
|---|---|
| Binary, with branches | 1,634, 1,588, 1,765 |
| Binary, without branches (f97afb2) | 1,943, 1,906, 2,124 |
| Interpolation between the first slot and the last | 1,584, 1,557, 1,670 |

I expected mispredictions to be the cost. They are cache misses: `range_summary` empties the cache
between statements, and a mispredicted branch at least starts the next miss early. Having 32 or 64
lookups in flight instead of 16 made no difference while only the leaves were prefetched.

Interpolation was kept (b555fc7), because it tells which one line to prefetch. A batch of lookups now
goes down a level at a time, with every miss of a level overlapped.

## Prefetching the next leaf, which failed

`range_summary`, in µs of user time. None of these was committed.

| Prefetch after each leaf | |
|---|---|
| None, before and after the others | 984, 909 |
| The whole page, to L1 or L2 | 1,134, 1,072 |
| Every second or fourth line | 1,100, 1,034 |
| The first half | 1,001 |

A burst of prefetches seems to wait for memory just as the copy does.

## Kept

- Keys of small integers and short strings have exact hashes, so grouping compares no keys.
- Columns are decoded by a loop for each kind.
- COPY prints eight digits at a time, and looks for bytes to escape while it copies a string.
  [An earlier try](copy-printing.md) at the digits alone showed no gain. These two were measured together.

One core of a quiet 32-core machine, three runs of each commit in turns. Other changes lie between them.

| | 679c398 | 5ef2dff |
|---|---|---|
| The mix, reports a second | 7,077–7,912 | 7,896–9,013 |
| `statement` | 12,630–12,918 | 13,993–14,605 |
| `range_summary` | 937–1,032 | 1,049–1,129 |
| `recent_activity` | 2,762–3,247 | 3,122–3,278 |
| Dump, MB/s | 369–502 | 518–590 |

What remains is flat, apart from the copy of leaves at over a fifth of the mix. A row of `accounts` is
200 bytes, of which `range_summary` needs under half, so only a layout by columns would cut that much.
