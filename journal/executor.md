# One batch executor for payments and reports

## Problem

A payment's statements touch one row each and have a few microseconds. `range_summary` reads 20,000
rows, and `check.sql` millions. 2,000 idle sessions must not each hold a report's buffers. All figures
below are from a shared 32-core machine with a load of 50 to 110, so pairs were run back to back and
only large differences mean anything.

## Options

1. **A row at a time.** Cheapest for a point statement, but a virtual call for each value of a scan.
   Not built.
2. **Batches, with a second path for point statements.** Two copies of DML and its re-check. Not built.
3. **Batches whose buffers grow from nothing, and operators that are kept only after a small run**
   (built).

Keeping operators was switched off with a one-line change, which was not committed. User CPU for a
pipeline of 20 point updates, in two rounds:

| | Round 1 | Round 2 |
|---|---|---|
| Kept | 56 µs | 121 µs |
| Built for each run | 142 µs | 291 µs |

Likewise `statement.sql` with batched lookups took 27 and 51 µs, and with a nested loop 40 and 55 µs.

## What went wrong

- **The compiler removed the prefetches.** g++ 12 takes a function that only prefetches for one with no
  effect. `Sorter::next` rose from 18% to 53% of a 4-million-row sort when its prefetch moved into a
  helper, and `objdump` showed no prefetch instruction. With an empty `asm volatile`, `last_payment` in
  `bench/analyst` went from 1,954 to 843 ms and `by_country` from 491 to 331 ms. Before finding that we
  blamed the TLB and tried huge pages for the heap, which made no clear difference.
- **Comparing hash keys row by row** took 17% of `range_summary`. Guessing groups by hash and then
  checking a column at a time takes 12%.
- **A hash join failed with 53200 on one heavy key**, since no split separates it. It now joins such a
  part a slice at a time.
- **Batches counted rows, not bytes.** A CTE of a hundred 3 MB values, and a sort of them, took a node
  with 200 MB to 668 MB. Stored chunks and merges are now bounded by bytes.
- **An upsert spun for ever** when a key was deleted and inserted again while it waited: the view's row
  stayed gone, and the insert kept meeting the new one.

`check.sql` passes on 3 million accounts and 8 million transfers with `memory = 400MB`, in 13.9 s and
with a peak of 313 MB resident.
