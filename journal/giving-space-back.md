# Giving freed pages back to the file system

## Problem

After a delete or a drop, pages were free for reuse but their files never shrank.

The store cannot simply forget a freed page. Recovery may start before the record that freed it, and would
apply earlier records to a page of zeros. Waiting for a checkpoint past that record takes a whole turn, up
to two minutes, and the aim was 30 s.

## A freed page is its log position

Freeing a page now zeroes it, in the same record. A page of zeros takes no blocks, and its map entry holds
its position in the 61 bits that would locate and check them. Recovery skips the earlier records as it does
for any newer page, so the last checkpoint can be committed again at once. Folder copies needed no change.

The price is that a drop passes each leaf through a frame, 16 to a record. It still reads none.

## Moving pages, not punching holes

Copy-on-write scatters a table's pages among its neighbours', in runs of two or three blocks. Punching those
out would be tens of thousands of discards a gigabyte, and removing files had already been seen to hold up
syncs (`log-writes.md`). Writing into a hole can also fail on a full disk. I did not build it.

Instead the pages at a file's end move into the gaps, still compressed, and the file is cut 8 MB at a time.
That starts only when live blocks fall by an eighth. Starting on free space alone would shrink every file
after each `CHECKPOINT`, which leaves as much free as it wrote.

## How fast to remove

At a steady 200 MB a second, the 5.8 GB of a 30-minute snapshot's versions took 33 s to remove. The pause
now shortens while more than 24 files wait, so a small backlog is as gentle as before. The next such run
took 22 s on every node, and commits' longest stall in that minute was 6 ms.

## Dropped tables and the retention limit

Counting them plainly would let one `DROP TABLE` of more than the limit cancel every running report, though
it takes no new space. Leaving them out lets nightly rewrites fill the disk under a forgotten snapshot. So
all but the largest drop count.
