# Wasting less of the pool on a leaf

**None of this is built or measured.** It is what reading the code and arithmetic showed, for whoever takes it up.

## Problem

With the data on disk, each byte of pool that a leaf takes is a share of a read. An earlier emulation found that an accounts leaf without its wide column packs to 4,225 bytes. It also found that 635 of
those are the symbol table, and 344 are consecutive keys and repeated lengths.

A block has 16,768 bytes, and `pages/pieces.h` cuts it into equal pieces. So the large sizes lie far apart, and a leaf that just misses one wastes up to half of the next.

| Pieces in a block | 5 | 4 | 3 | 2 | 1 |
|---|---:|---:|---:|---:|---:|
| Bytes in each | 3,344 | 4,184 | 5,576 | 8,376 | 16,760 |

The leaf of 4,225 bytes takes 5,576, which is 32% more, and today's of 7,166 takes 17% more. Every packed page also takes an overlay's piece of at least 256 bytes, though an empty overlay is only a header.
`Forms::try_hold` keeps a leaf of up to 14,336 bytes packed, and above 8,376 that takes more than the whole page would.

## Options

| Option | By arithmetic | What stands in the way |
|---|---|---|
| More sizes, each cut from one block | Nothing. Those five are all that divide a block | |
| Cut a block into two sizes, such as three of 4,608 and the rest into overlays | Under 10% waste, while small pieces are wanted | Small pieces would outnumber their use, and emptying a block needs holes of both sizes |
| Pieces of any length, in units of 64 bytes, from a bitmap in each block | About 2,100 bytes are left at the end of each block unless smaller leaves fill them | The same, and `close_holes` may find no hole that fits |
| Cut runs of four adjacent blocks | Sizes about 6% apart near 4 kB, so 3% waste on average | Blocks come free one at a time, so runs must be made by moving whole pages. `cede` retires single blocks |
| Put the empty overlay in the packed piece's slack | Up to 256 bytes a leaf, which is 6% | `try_move` and `give_back_memory` take each pointer for a piece of its own |
| Share equal symbol tables | 635 bytes. That leaf would then fit 4,184, and take a quarter less | See below |
| No bits for consecutive keys or repeated lengths | 344 bytes more, so 3,246, which fits 3,344 | A new stored, logged and lent form, for cluster version 6. `pack_node` knows no version today |

So the last two would take that leaf from 5,576 to 3,344 with the sizes as they are. But they only move the cliff, and another table would fall off it. Runs of blocks are the one option that
helps every table, and should come first.

## What a shared table must respect

- Readers take no latch, so a table's memory must never be unmapped, and any number in a torn layout must lead somewhere readable. A fixed array of tables, indexed under a mask, would do.
- `Frame::copy_page`, `copy_for_peer` and `write_leaf` in `tree/excerpt.cpp` copy a frame's packed bytes out, and `ColumnRun` keeps them. Each must put the table back, or hold it.
- `tree/tail_packer.cpp` learns a new table after every 4,096 leaves, on each node by itself. So a large tree has about one table for so many leaves at first, and more as leaves are merged and packed again.

## Overlays

`Forms::has_large_overlay` has a leaf packed afresh only when its overlay is over half of its packed size. So a leaf under steady payments carries a quarter more on average.
An eighth would be the next limit to try. `try_pack` expands and packs the whole leaf, which took [105 µs for a merge](packed-leaves.md), where `PackedLeafView::repack` took 35 to 46. It should use that first.
