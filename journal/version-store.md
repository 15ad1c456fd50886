# Where old versions live

## Problem

A dump holds one snapshot for 100 minutes while payments update the same rows 80,000 times a second.
PostgreSQL's baseline falls from 7,100/s to 2,200/s in two minutes of that.

## Options

| Option | Bytes that a snapshot keeps, a payment | Why not |
|---|---|---|
| A heap with vacuum (not built) | two whole rows, about 450, in the table itself | A hot row's chain and its index entries grow, and *new* readers pay |
| The log as the version store (not built) | all of it: 267 measured | Kept on every node, and a walk reads log segments at random |
| An append-only store of replaced bytes (built) | **115 measured** | |

Measured with `engine_bench`: two updates, one insert and one index insert a payment. The design guessed
90. The difference is that inserts leave a record too (key only), because rollback after a crash has no
other way to find them.

## Decisions inside it

- **XOR deltas.** An update of the same length is stored as XOR runs. They work in both directions, so
  the log holds them once for redo and undo alike. The tree knows nothing of columns; the row format keeps
  fixed-width columns at fixed offsets so that this applies.
- **Version pages are ordinary pages** in the same pool, in a second number space. They get checksums,
  checkpoints and eviction for free. With no old snapshot they are dropped before they are ever written.
- **A page for each thread ("lanes")**, so that appending does not contend. Page order then only roughly
  follows commit order, which bit once on paper: cleanup could meet a tree's drop before a delete in that
  tree. So drops are not version records. They are rows of a small system tree, which also lets rollback
  undo a drop without any record of outcomes (`src/txn/graveyard.h`).
- **Anchors.** Skip links cannot jump over deltas. Every sixteenth version holds the whole value and
  links back by powers of eight. A row updated 10,000,000 times since the snapshot is read in 64-67 us
  (two runs, first read, shared machine). A walk without them was not timed; it is ten million steps.
  They do nothing for a chain of a few dozen, which bases later solved (`old-snapshot-reads.md`).
- **A tombstone holds the deleter's ID in place of the creator's**, and the deleted version moves to the
  store with both. A separate deleter field in every leaf entry would cost 8 bytes on entries of 46.

## A wrong guess

Scanning under an old snapshot was assumed to cost about one cache miss a changed row. The first
measurement was 610 ns a row against 28 for a new snapshot, after 4 million updates on 3 million rows.
Each step is three dependent misses (bucket, frame, version). Stepping all of a leaf's chains together,
with prefetches, gave 320.
