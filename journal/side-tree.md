# Wide values apart from a row's narrow columns

**This is a design. Only the ground for it is built:** one file knows what a large cell means, and
one class writes rows. No value is kept apart yet, and no figure here is from a built side tree.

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

## What is built

- `catalog/large_values.h` alone takes a large cell apart and reads or writes the side tree's entries.
  Before, the encoder, the reader, the change recorder and two operators each did.
- `catalog/row_writer.h` alone changes the side tree for a row that exists, always in the order row,
  change record, side tree. Builds go through `RowEncoder::encode_for_build`. The encoder's own
  `write_large_values` is private, so no new path can change that order.
- `tests/sql/cases/write/replaced_large_values.case` needs old values of rows that are newer than the
  statement. With the side tree changed before the record, it fails with XX001.

Neither change is meant to gain or cost anything, and neither was timed.

## The format

- **The cell** has `kLargeFlag` and no bytes. A pointer has 12, so each cell says where its value is,
  and rows of all kinds can share a table and a layout. NULL never moves.
- **The entry** lies in `large_value_tree`, under `0xFF` and the row's key. It has all of the row's
  moved values, each as a column position, a length and the stored bytes. It exists exactly when the
  row has such a cell. Values are not compressed, since packed leaves do that.
- **Large values keep their path.** They leave first, as today, and what remains fits one entry.
- **A row whose key has all 2,704 bytes keeps its values,** as the prefix would not fit.
- **Key columns never move.** Foreign keys and rechecks read them on hot paths.
- It waits for cluster version 6, since an older release would take the empty cell for a pointer.

A third tree looked better at first: no prefix, and rewrites could build it in whole pages. It lost
because a transaction reads with its snapshot's shape and writes with the newest. It could then meet
its own row, or recheck another's, with a cell that points into a tree which its shape lacks. For the
same reason **readers must obey the cell, never the column's setting.**

An edition number in the cell and the entry would turn a late read into an error. It was set aside
because a byte is about 4% of a narrow row, and it starts again when a key is deleted and reused.

`ALTER COLUMN ... SET STORAGE` is refused today, so giving it a meaning changes no program that
works. But PostgreSQL's dumps carry `EXTERNAL` for values of any size that should not be compressed.
So it should move only values of 64 bytes or more, and `MAIN` none. Note that `alter::SetStorage` is
taken: it is `SET (options)`.

## Locks and snapshots

A side entry changes only in the statement that writes its row, after the row, on the basis of its
newest version. So the row's stamp is the only lock, and a view sees both changes or neither.

Chunks never change, so today a late read fails loudly. **A side entry does change, so a late read
would quietly give the new value.** A view does not see its own statement's writes, so only a
`LargeValueSource` made from the transaction can be late. A guard to try: when it reads an entry
for a row that is about to be changed, check that the statement's view has not `has_changed` it.

## Every path, and what it needs

| Path | Needs |
|---|---|
| `LargeValueSource::read` | The row's key and the column, besides the cell. One fetch must serve all of a row's moved columns |
| `RowReader::read`, `read_row` | Only to pass those. Triggers, RETURNING, rechecks, upserts, MERGE, index upkeep and builds, foreign keys, subscriptions, statistics and `baton check` all read through them |
| `RowReader::read_batch` | Gather the keys of rows with a wanted empty cell. Use `read_many` for lookups, and a second `txn::Scan`, in the same direction, for ranges |
| `RowReader::read_run` | **A run has no keys** beyond `Wanted::key_end`. Ask for whole keys if a variable column is wanted and the table has side entries, or refuse runs then. Stripes fill their chunks this way too |
| `may_have_large_values` | Count only keys below `0xFF`. Otherwise scans and joins start with batches of one row, and stripes keep no text. `estimate_entries` must then be exact about zero |
| `RowEncoder::encode`, `pack_cells` | The choice. `LargeValueChanges` gains the new entry, and whether there was one |
| `RowEncoder::encode_changed` | Fixed columns, and variable ones that neither were nor become apart: no touch. Otherwise it needs the old entry, for the values that are not assigned, and so a `LargeValueSource`. Dropped columns leave the entry here, as their chunks do |
| `RowWriter::move` | Erase the entry and insert it under the new key, **even if the encoder took its shortcut** for fixed columns. Chunks never had to follow a key |
| `RowWriter::erase`, `discard` | Erase the entry if a cell is apart. It need not be decoded |
| `RowWriter::start_insert`, `finish_insert` | Nothing. An upsert claims the row's key itself, and may take it back, but comes to `finish_insert` only when it stays |
| `insert_later`, `HeldEntries` | Today a row with a large value leaves the batch. Hold side entries as one more tree, written after the rows. `write_entries` and `duplicate` take each tree above 0 for an index |
| `RowWriter::insert_run` | It records a row with no large values at hand. On a published table, either leave the batch or record when the side entries are written |
| `BatchEncoder`, `try_append` | The same choice, byte for byte, and a second run of entries. Or give no entries, as for large rows |
| `encode_for_build` | Rewrites give rows in the old key's order, so sort side entries too, and write them by `insert_run`. Its error for a duplicate key must come before the side tree's |
| `ChangeRecorder` | It sends "unchanged" for a large cell that the update did not bring. For a moved value consumers must still get the bytes, so **each update of a published row reads its entry.** `needs_old_row` takes any large cell for a change |
| `foresight.cpp`, `leaf_fetch.cpp` | Fetch the side leaf with the row's, if the statement will touch it |
| `table_check.cpp` | Reading each row finds missing entries. Entries without a cell need a sum, as indexes have |
| `table_ranges.cpp`, the planner | They count the row's tree alone. Add the cost of a wanted moved column |
| Drops, truncation, temporary tables, sizes, digests | Nothing: they know the tree. `pg_relation_size` will shrink |
| Partitions | A move across them decodes the whole row first. The setting must reach each partition, `LIKE` and dumps |

**Equal bytes will no longer mean an equal row.** An update of only a moved value leaves the row's
bytes as they were. Two places rely on them:

- `UnfinishedIndex::is_stale` keeps its verdict while the stored row is the same. It would judge by
  the old value, and leave a wrong index after `CREATE INDEX CONCURRENTLY`.
- `is_as_in_view` in `sql/exec/insert.cpp` would let `ON CONFLICT DO NOTHING` under REPEATABLE READ
  skip its check for a concurrent update.

Also test that such an update still writes a version, with an empty difference.

## Choosing automatically

A column's values move if they have at least 64 bytes, such values make half of a sample of rows, the
table has another column outside its key, and it exceeds 64 MB. That takes `profile`, and leaves
`owner` and `memo`. Store the choice in the shape, so that encoding stays a function of shape and row.
Since readers obey the cell, a writer with an older choice is still right, and the change needs no
40001. A first load is one statement that passes 64 MB on its way, so it must be able to start moving
by itself. The rule cannot see whether queries want the column. Measure `SELECT *` by key before
making it the default.

## Moving existing rows

An ordinary update will not do. It gives the row a new stamp, so REPEATABLE READ writers fail, and it
keeps each wide value as an old version. The row must be rewritten under its own stamp, with no version.

Doing that in one step is wrong too. On a replica a page may be ahead of the published position, and
only stamps hide that. A reader could meet the empty cell before the entry. So take two steps for each
range of keys, paced, with the range stored so that it resumes:

1. A transaction shares the rows' locks, skipping busy ones, and inserts their side entries.
2. Once the floor has passed that transaction, every view sees them. A new log record then takes the
   values out of each row whose stamp is still the one from step 1. No view can need an older version
   of such a row, which matters because versions are differences from its bytes.

A long snapshot only delays step 2, and the move keeps no versions for it. No trigger or change stream
is involved. Two things follow, and both should be modelled first:

- Between the steps an entry exists without a cell. Writers to a table that is being moved must
  overwrite or erase such an entry, and `baton check` must allow it.
- A writer may read a row before step 2 and write it after, since the stamp is the same. It would put
  the values back. That is right as long as it erases the entry too, as the first point has it do.

## The order of work

1. Reading and writing behind `SET STORAGE`, at first a row at a time.
2. A debug switch that moves every eligible value, and one that moves every other row's. Run the SQL
   cases, the differential tests and the history checker with each.
3. Batches for COPY, scans and lookups. Aim at 1.4 times today's CPU for a load and 1.15 for a dump.
4. Count the night's reads with `profile` apart and not, and the cost of `SELECT *` by key.
5. The automatic choice, and then the move.
