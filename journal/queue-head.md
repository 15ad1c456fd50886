# Dead rows at the head of a queue

## Problem

`settle` takes the first row of `holds`, 4,000 times a second. While the dump holds its snapshot, every
deleted row must stay. After two minutes a scan would pass 480,000 tombstones to find its one row.

## Options

1. **Move tombstones to a second tree** (LeanStore's graveyard). Old readers must merge two trees, and the
   move is more log. Not built.
2. **Mark dead children in inner pages**, logged. Replicas get it for free, but every insert must check
   and clear marks up the path. Not built.
3. **Ranges in memory, on each node** (built). A scan that finds a leaf all dead notes its fences with
   the snapshot's position. Later scans at or after that position jump.

## What made 3 correct

The race is an insert between the scan's look at the leaf and its note. Adding the range first and
validating afterwards leaves a window in which another scan can use it. The note is therefore made under
the leaf's latch, which inserts hold while they cut ranges. This is the only time that a reader on a
replica takes a latch, once for each dead leaf.

One range with one position would not do: each extension would stamp it with the newest position, and a
concurrent scan with a slightly older snapshot would lose all of it and walk every leaf. The newest
leaves keep ranges of their own, and only the oldest neighbours are joined.

`OldSnapshotTest.DeadRowsAtAQueuesHeadDoNotSlowNewScans` counts leaves: at most 4 a scan on either node,
with 4,000 dead rows ahead.
