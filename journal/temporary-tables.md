# Temporary tables

**Problem.** Analysts had no scratch space but the payments primary, and dbt's incremental models and snapshots could not run. Every write to a tree
is logged and needs a primary, as do page numbers and OIDs.

| Option | For | Against |
|---|---|---|
| Ordinary tables that end with the session | Little code | They write log to every node, and cannot be on replicas |
| A second `txn::Store` on each node | The same trees | A second pool to carve out of `memory`, its own log, checkpoints and cleanup, and a second view in every execution |
| **Copy-on-write trees for each session** (`txn/private_tree.h`) | A view, a savepoint and a commit are each one pointer. No versions, locks or cleanup. Pages spill as queries' do, so the limits on the disk hold already | A second B+-tree. Each statement copies the path that it changes |

Only the last was built. A tree's number says which kind it is, so the executor, constraints and DDL do not know.

**Shapes** lie in the same state as the trees, and are laid over the stored catalog. So they roll back with no code of their own, and a table can be
dropped after its file has been lost. The result is a catalog of its own, which keeps its plans from other sessions.

**What a temporary table uses is not protected.** A primary cannot know what sessions on replicas have made, and replay never waits. So the same
holds on the primary: the drop succeeds and the use fails. A first test of that crashed in `pg_get_triggerdef`.

**No tombstones.** An erased row leaves no stamp. So [some keys are kept](bugs/temporary-row-met-twice.md) while two running statements erase from one table.

## Speed

`bench/time_scratch.py`, a million rows, as PostgreSQL 18's CPU time over Baton's. Each is the median of five runs in turn. The machine was busy, and its
speed varied by half between columns, so only the ratios can be compared.

| | At first | Rows encoded by the batch | Appends skip the search, and a split copies less (two runs) |
|---|---|---|---|
| `CREATE TEMP TABLE AS` | 0.8 | 1.9 | 2.2, 2.0 |
| `INSERT ... SELECT` | 1.4 | 3.0 | 2.9, 3.6 |
| The same with two indexes | 3.2 | 3.8 | 3.6, 4.0 |
| One row a statement, in PL/pgSQL | 1.1 | 1.3 | 1.2, 1.3 |
| `UPDATE` of every row | 1.4 | 1.4 | 1.5, 1.6 |
| Refresh of a rollup | 3.5 | 2.8 | 3.6, 3.3 |
| Refresh of a plain copy | 1.4 | 1.1 | 1.5, 1.5 |
| The same with an index | 1.2 | 1.1 | 1.4, 1.5 |

The wrong guess was that the tree would matter. It was 4% of the first profile. The rest went on a lock for each row number, an atomic count for each
row, and holding back rows to sort them though they were in order.

Batches did nothing measurable for a refresh, where making and packing leaves is over half of the work. Idle workers now do that (`shared_fill.h`). On
two busy cores a copy's elapsed time went from 1.9 times as fast as PostgreSQL's to 1.8 and 2.3, so **that gain is not shown**.

A one-row statement spent 45% of its time copying its path, because its own view held the state from before it. An insert of values that can read no table
now lets go of that, and went from 1.1 to 2.6. Letting appends share a leaf would have saved only the leaf's part, about half.

In a refresh, g++ had made `rep movs` of each short copy whose bound it knew: 17% of the time. With that mended, and narrow numbers packed four at once, a copy went from 1.3 to 1.4 and
one with an index from 1.2 to 1.6, which is within this machine's noise. What is left is flat. Baton packs and compresses each leaf, and PostgreSQL's figure leaves out the
processes that write its log and pages.

### A refresh, again

The node's CPU in ms for a million rows: the median of seven refreshes, and in brackets their mean with the background work between them. Each row is from
one run in turn with the code before, on two busy cores. PostgreSQL 18's backend took 410-460 and 940-1,000.

| | A copy | With an index |
|---|---|---|
| Leaves stay packed, as they were logged | 303 to 298 (384 to 382) | 689 to 678 (779 to 805) |
| And all that is below | 340 to 293 (402 to 341) | 682 to 607 (739 to 687) |

Each leaf had been packed twice, for the log and by the checkpointer. Ending that gained nothing by itself, since cleanup then unpacked each leaf of the old tree only to clear it.
The rest was not timed apart: no such unpacking, AVX2 in the packer, short copies and comparisons without a call, a sort's digit from one word, and entries passed by the batch.
Four of the hottest instructions were 16-byte loads of a view that had just been stored as two words.

What is left is flat, and a fifth of it waits for memory. A refresh compresses its rows and PostgreSQL's does not. Packing straight from a query's columns might save another fifth, but would be a
second packer, and was not tried. The benchmark now counts PostgreSQL's writers too, as it always did Baton's.

On eight quiet cores the two refreshes took 105 and 224 ms, against PostgreSQL's 517 and 1,196. Their CPU was 410 and 955 ms, against 459 and 1,203. So it is higher than on two cores,
which was not traced, and **by CPU a refresh of a plain copy is not twice as fast**.
