# Wide values apart from a row's narrow columns

A row's wide values lie in a second tree under the row's key, and its stamp stays its only lock.
[The manual](../docs/wide-values.md) has the rules, and `src/catalog/side_entry.h` the format.

## The problem

With the night's pages on disk, the disk is the limit while half of the cores idle. A range summary
reads 1.7 MB to use 0.2. An account takes 706 bits of a packed leaf, and 419 of those are `profile`,
which no payment or report reads. Without it a leaf holds 171 rows instead of 81.

The gain was emulated with tables split by hand, at a twentieth of the size, in single runs on a
shared machine. Figures are the page servers' reads times 20, with the cache of two 8 GB servers.
A load of 1 is a full disk.

| Tables | Requests a second | MB/s | Load |
|---|---|---|---|
| As today | 181,000 | 3,110 | 2.8 |
| All text apart | 145,000 | 1,556 | 1.7 |
| `profile` apart | 89,000 | 1,133 | 1.2 |
| `profile` apart, with two servers of 13 GB | 38,000 | 500 | 0.59 |

Moving all text is worse because a statement fetches up to 50 payers' `owner`. The split took 1.43
times the CPU to load, and its dump read 23% more leaves.

## The options

| Option | Verdict |
|---|---|
| Lower the threshold of today's large values to 64 bytes | Measured. 148 rows a leaf, 2.4 times the CPU to load and 7.5 to dump. Values lie in order of arrival, so after inserts in random key order a dump made 45 times the reads |
| Column families as equal trees | On paper. Each has a stamp, so a row has several locks |
| Leaves stored in parts | On paper. It changes maps, copies, backups and repair |
| Cache columns and rows | On paper. Payments' reads remain, and each start reads everything |
| **A side entry under the row's key** | Chosen. Pages, log records, replay, lending and backups do not change |

## What it gains and costs

**The night,** at a fortieth of the size, before this change and after it. Both are single runs on four shared cores of
`bench/run_night.py --size 5gb-on-disk --accounts 10250000 --page-server-memory 333MB --replica-memory 100MB --rate 1000 --report-rate 500 --dump-mb-s 14 --seconds 45`.
No option was set, and every answer was right.

| | Before | After |
|---|---|---|
| MB/s that the page servers read | 58.6 | **23.5** |
| Reads a second, of the whole disk, which others used a little | 3,062 | 1,884 |
| Pages that the primary borrows for a payment | 1.72 | 1.72 |
| Log of the load, and the page servers' files | 1.25 GB and 1,254 MB | 1.25 GB and 1,247 MB |

**The costs,** as the server's CPU in seconds, on four million of the night's accounts. Each is one run on four shared cores, where
figures vary by a fifth. The statements by key are 100,000 each, at random.

| | 4 GB: in the row | Apart | 256 MB: in the row | Apart |
|---|---|---|---|---|
| `COPY` and a checkpoint | 8.4 | 9.2 | 9.0 | 8.3 |
| `INSERT ... SELECT` of half, with a key | 4.2 | 4.8 | 3.8 | 4.7 |
| The same with no key | 3.5 | **5.8** | 3.6 | 4.5 |
| Three dumps | 2.1 | **2.6** | 4.8 | 4.7 |
| Three searches of `profile` | 1.7 | 1.2 | 1.4 | 2.2 |
| `SELECT *` by key | 1.6 | 1.8 | 4.9 | **8.7** |
| `SELECT owner` by key | 1.4 | 1.2 | 4.7 | 3.8 |
| An update of `profile` | 16.9 | 16.1 | 17.8 | **27.3** |

The budgets were 1.4 times for a load and 1.15 for a dump. A cached dump took 1.26 times here and 1.10 in a second pair of runs.
So a table that is read whole, by key and beyond memory, pays nearly twice, and should say `MAIN`. The ledger's reads and writes are
the same with `MAIN` on its `jsonb` column as without.

## The format

- **The cell** has `kLargeFlag` and no bytes. A pointer has 12, so each cell says where its value is,
  and rows of all kinds share a table and a layout. NULL never moves.
- **The entry** lies in `large_value_tree`, under `0xFF` and the row's key. It has all of the row's
  moved values. The last has no length, which spares a packed leaf a column of bits.
- **Large values keep their path.** They leave first, and what remains fits one entry.
- **A row whose key has all 2,704 bytes keeps its values,** as the prefix would not fit.

A third tree looked better at first: no prefix, and rewrites could build it in whole pages. It lost
because a transaction reads with its snapshot's shape and writes with the newest. It could then meet
its own row with a cell that points into a tree which its shape lacks. For the same reason **readers
obey the cell, never the column's setting.**

A side entry changes only in the statement that writes its row, after the row. So a view sees both
changes or neither. Only a reader that goes by its lock and not by a view can be late, and each of
those reads before it writes. A key-share lock does not keep updates out, so its holders read both
through one view. An edition number in the cell would have turned a late read into an error, but a
byte is 4% of a narrow row.

## Where the design was changed

| The design had | What was built | Why |
|---|---|---|
| The choice stored in the shape, by a sample of the column | A rule for each row, and one bit in memory: whether the table exceeds 64 MB | Since readers obey the cell, nothing has to agree. A first load then needs no schema change on its way, however many sessions send it |
| Side entries held back as one more tree in a load | A **joined** row: the stored row with its entry after it, split as it is written | One sort serves both, the row always goes first, and a published table's load stays in batches. Rewrites use the same form |
| Keys in a packed leaf's run of columns | A run refuses a leaf where a wanted cell is flagged | Scans of narrow text keep their runs, and the others wait for the side tree anyway. `may_have_bits` alone would have refused every leaf whose rows differ by 256 bytes, so the flags are then read |
| A new log record for the move, and locks on its rows | Neither | Below |

## Equal bytes are no longer an equal row

The design listed two places that relied on them: `UnfinishedIndex::is_stale`, and `ON CONFLICT DO NOTHING`
under REPEATABLE READ. **There were six.** Reading the code found that `CREATE INDEX CONCURRENTLY` repairs only
rows whose bytes differ, which would have left a wrong index. The SQL cases with `BATON_DEBUG_SIDE=all` found
`ctid`, which is a hash of the bytes, and that led to `TABLESAMPLE ... REPEATABLE`. The move added the digests that
nodes compare, since it changes bytes under one snapshot. The last three now hash a row as it would be with its
values in it, so they also agree with a node of 0.5.0.

The history checker found one more mistake: a restore took every `ALTER TABLE` before the rows for `ATTACH PARTITION`.

## Moving existing rows

An ordinary update gives the row a new stamp, so REPEATABLE READ writers fail, and it keeps each wide value as an
old version. The row must be rewritten under its own stamp. One step is wrong too: a page may be ahead of a replica's
position, and only stamps hide that. `src/catalog/side_move.h` has the four stages.

| Tried on paper | Why it lost |
|---|---|
| Lock the rows while copying, and strip those whose stamp is unchanged | Comparing the entry with the row's values proves the same with no lock, and also after a restart |
| Copy without a transaction, under a stamp that all see | No writer could ever wait for it. But only a versioned insert cuts a range that scans have noted as dead, so a replica would have jumped over the new entries |
| Have writers erase an entry that they did not expect | Every update and delete would read the side tree during a move |
| Sweep by an ordinary delete | A REPEATABLE READ writer that still sees the entry gets 40001 when it inserts that key |

A writer can read a row before the strip and write it back whole after, since the stamp is the same. That is right, but
leaves an entry with no cell, so a sweep follows. `models/side_move.pml` holds, and fails in seven weaker forms. Two were
my own mistakes or near to them:

- **One wait before the sweep is too few.** The first ends those writers' statements, and only a second ends their
  transactions for every view.
- **The sweep has to come back.** A writer may overwrite the entry just then, and roll back. The model needed an exception
  for that, which showed that the code leaked the entry.

**The first mover could fill a disk** while an old snapshot held it back ([the bug](bugs/move-fills-the-disk-under-a-snapshot.md)). I had guarded
the retention limit, which it hardly touches, and not the disk.

It also took one table at a time. In the history checker one large table then kept all others waiting, so up to
eight now take turns. The ordinary merge leaves a leaf alone until it is under a quarter full, and a stripped one is at 40%, so the
move merges whenever two fit.

Four million of the night's accounts moved in 55 s, with 11.5 s of CPU and 537 MB of log, against 343 MB for their load.
Their rows' tree went from 38,475 pages to 14,432. That is one run on four shared cores.

## Reading a value only when it is used

Over 6,000 cached documents of 30 kB, in ms. The first column is from an earlier run of 0.5.0, and all are the best of a few on a shared machine.

| Query | Before | Now | PostgreSQL 18 | What did it |
|---|---|---|---|---|
| `ORDER BY received DESC LIMIT 5` | 31 | 1.1 | 1.6 | The plan carries the stored row past the `LIMIT` |
| `LIMIT 5 OFFSET 5000` | 71 | 0.9 | 1.7 | The same |
| `DISTINCT ON (merchant)` | 579 | 1.1 | 4.1 | The same |
| `state = 'failed' AND body->>'type' = 't3'` | 86 | 0.3 | 0.8 | The filter goes in steps once it has met such a value |
| `body IS NULL` | 87 | 0.1 | 0.3 | The cell answers |
| A dump of 320 MB of documents, with 128 MB | 4,000, and it emptied the cache | 800, and it evicts nothing | | Neighbouring values' pieces come by a scan |

A lazy kind of value, read when a function first looks at it, would have covered joins and windows too. It lost because
every kernel would have had to ask. The rewrite needs a sample, since carrying the row costs a scan its runs and stripes:
it applies only to columns that the sample finds in the side tree.

## Not done

- `SELECT *` by key reads its two leaves one after the other. A pipeline's look-ahead fetches no side leaf either,
  though an `INSERT` fetches its own with the others.
- The planner does not count a side entry's cost. Every path to a column pays it.
- Large values that several sessions loaded at once are interleaved, so a dump still looks each one up.
- Values do not move back in the background.
