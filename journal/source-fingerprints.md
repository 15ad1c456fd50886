# A subscriber keeps a fingerprint of each table's source

## The problem

A subscriber said `following` and differed from its publisher after nine kinds of schema change, such as a table that was put back in its publication,
a partition that was attached with rows, or a label that was renamed and used again. Model-written scripts showed six of them. Two earlier releases had
mended such bugs one by one, and the list had not ended. So the rule became: a subscriber that cannot prove that it has every change stops.

Three needs pull against each other. The stop must come before a wrong row. A change that is undone again must be noticed. And ordinary migrations must not stop anything.

## How a change is known

| Option | |
|---|---|
| An event trigger on the publisher | Exact, but needs a superuser there and leaves objects behind |
| Compare the table by itself after any schema change | Reads terabytes for each migration, and the waiting rows are applied before it can tell |
| Look only when the stream describes a table again, as before | Misses every table that is not written afterwards |
| Look on a timer | Positions would be saved, and shown as `following`, that no look covers |
| Look at both kinds of publisher | One mechanism. But Baton's catalog has no `xmin`, so it hides what was undone, and it would take a second connection for good |
| **Markers from Baton, and from PostgreSQL a look before anything beyond the last one is applied or saved** | Both end in the same three outcomes: follow, wait for the same change here, or doubt |

A look covers all that was committed before it began, so a backlog needs one. A live stream needs one for each batch, and most are a single query that sums
the catalogs' `xmin`s. Resting four times as long as a look took bounds the publisher's cost. Its effect on the rate of applying was not measured.

The looks read the plain catalogs and join them here. `pg_publication_tables` takes locks and ignores the snapshot, so it could not give the state as of a first copy.

## Where in the stream

A look shows that something changed since the last, and not where. That stretch of the stream is a window, in which the state is `checking`.
Stopping at every window would stop every migration, so a row stops it only if it could mean two things.

| In a window | Evidence |
|---|---|
| A table has a new file | A streamed `TRUNCATE` excuses it, if its transaction ID is still the `xmin` of the table's, an index's or the TOAST table's row. A later rewrite would have replaced them all |
| A label or column has taken another's name | A transaction is safe if its ID is above that of the catalog row's writer, and the row's `cmin` is 0. IDs alone prove nothing, since a migration's transaction may have begun long before |
| A partition is new | It was made as one if a column's row is as old as the system columns', since `ATTACH` rewrites them. Otherwise it must have no row older than the attach. [Its rows may be counted too](#counting-a-new-partition) |
| A partition has left | Only a row within its bounds is ambiguous. The bounds are those of its namesake here, kept after that has gone. PostgreSQL describes a partition before its first change, so if this stream has not, no row is of it |

The subscriber's own side needs no position. Each label and partition here remembers what it stands for there, so a row that would get another is seen when it comes.

## What stops needlessly

`VACUUM FULL` keeps the rows' `xmin`s and `ALTER TABLE` does not, so one old row would tell them apart. That needs a stored horizon and a scan, and was not built.

A PostgreSQL publication that is dropped and made again stops its tables. The old one's rows are gone from the catalog, so a past in which it lost a table for a while
looks like one in which it did not. Letting it through would have kept one more silent loss. A comparison lifts both stops without a copy.

Two more were thought through, and left. `TRUNCATE`, then `REINDEX` and a `GRANT`, leave no row with the truncator's ID, just as a later rewrite would. A count excuses only an empty table,
since an update while the table was unlogged keeps the count. And two labels that were added leave the same OIDs, and stamps in the same order, as two that were added, used by an open transaction, and swapped.
Only the rows can tell either pair of pasts apart, so an automatic comparison of that table would be the fix.

## After a TRUNCATE

Within one transaction, `xmin` cannot tell a `TRUNCATE`'s file from a later one, and a second `TRUNCATE` of one partition is done in place with no trace in the catalog.

| Option | |
|---|---|
| No excuse for a transaction that also wrote | Stops every reload |
| Count the rows that have its `xmin` | Built first. It finds a load while the table was unlogged, but too few rows look like any later delete |
| **Count all the rows, with the snapshot of that count** | All must have come by the stream. So the inserts less the deletes of the transactions in that snapshot must be the same number. It costs one scan there |

## Counting a new partition

Two pasts leave PostgreSQL's catalog as an innocent one does. The transaction that makes a table truncates it in place. And a row that was loaded before an attach
can have a later ID than the attacher's, which a lock gives early. In both, the partition has other rows than were sent. So it is counted with the count's snapshot,
if it was attached and has rows, or if its first change is of a transaction no later than its maker. An empty partition that is made ahead is never counted.

The difficulty is that the stream names only the root. All but the last of these were only reasoned through.

| Which rows are the partition's | |
|---|---|
| Await the oldest row's writer, as before | A savepoint's ID is not sent, so any older transaction had to count, and one of those hid the rest |
| Await the first row on disk | A later row can fill a hole before it |
| Count the whole table on both sides | Reads terabytes for each month's new partition |
| Those that land in its namesake here | A subscriber with no partitions would stop at every "make and load" |
| Send the keys to the publisher to judge | Handles hash partitions too, but needs a round trip for each batch, and pending keys in every saved position |
| **Evaluate `pg_get_partition_constraintdef` here** | Needs no partition here. It is the publisher's text, so it must pass as an index's predicate, and runs as the table's owner. A hash partition's does not bind, which gives a doubt |

Rows count only from the partition's first description. Otherwise, moving rows to it from the default partition would give one delete too many.

## Generated columns at the start

Comparing values in the first copy would miss an empty table, and `copy_data = false`. So the publisher's expression is bound over the table here, and both are printed with their casts.
Two ways to write the same formula give a doubt, which a comparison lifts.

The functions that they call are compared by a digest of their tokens, since PostgreSQL's `pg_depend` knows nothing of the calls in a quoted body. One function makes it from either side's texts.
It rides in a comment after the expression, so a new column's marker needed no new field.

A body that is replaced on PostgreSQL and put back between two looks leaves the same row as one that is replaced by itself, which every rerun of a migration does. That is not noticed.
Nor are values that an earlier body left in the publisher's rows before the table joined. A scan of the table there could find those, and was not built.

## A new column's old rows

They get no values from the stream. So the value that they have there, from `attmissingval` or a marker, is compared with the one that they have here.
That alone missed the rows that arrived between the two sides' migrations, which get the default of that moment here. So those defaults are remembered too.

## What is left

A Baton publisher at version 5 has neither markers nor stamps, so a change that is made and undone between two looks leaves the same catalog as none.
A generator of such histories, written by another model, found four of those in that mode.

0.5.0 forces that. Its streams and its catalog's views are the same in both pasts, and one of its nodes may be the one that is asked until the version is raised.
A node of this release could show a shape's revision there. But that rises with any index, grant or `TRUNCATE`, and does not say which, so every ordinary migration would stop its table.

## Wrong guesses

- That `cmin` lasts. Replay sets it to 0, so after a crash of PostgreSQL every partition looked attached anew, in 3 of 40 generated migrations. It now counts only while `pg_stat_bgwriter.stats_reset` stays.
- That Baton's `pg_proc` lists built-in functions. Asking it for `baton_marks_sources` made every publisher look like an old one, which only the generator noticed.
- That a marker can be logged before the shape is written. A transaction's first message secures its ID by a commit of its own, which a stream takes for a write while a publication has no successor.
- That a renamed label's enum can be found by its labels. A column that passed through another enum with the same labels was matched with the wrong one. It goes by the type's name.
