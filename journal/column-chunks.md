# Columns for reports, beside the rows

A cached scan copied every leaf and visited every row, at 25 to 50 ns a row whatever it wanted. So plans went through indexes, and
descents were two fifths of TPC-H's CPU. Now [stripes that do not change keep their columns](../docs/reports.md).

**Method** is [that of the plans](planner-rewrites.md): the server's CPU, least of three runs, on three cores of an overloaded machine, where
the same query varies by a third. PostgreSQL 18 ran on one core, which is its cheapest way. Only TPC-H's odd queries at scale 0.3, and the
odd ones of `bench/analyst`, were used for tuning.

| TPC-H, ms | Before | With chunks | And on one core | PostgreSQL |
|---|---|---|---|---|
| Q1, arithmetic on every row | 274 | 160 | 147 | 2,088 |
| Q3 | 116 | 38 | 21 | 255 |
| Q7, which went through an index | 211 | 32 | 17 | 259 |
| Q11 | 20 | 14 | 16 | 28 |
| Q15, a range of dates | 66 | 14 | 6 | 80 |
| Odd queries, times as fast as PostgreSQL | 2.8 | 7.1 | 9.0 | |

Chunks, the keys that joins offer, the new costs and quicker `numeric` arithmetic were measured only together.

The even queries at scale 0.7 went from 2.6 times to 6.5 and 7.3. The analyst's even queries went from 4.8 to 9.9, with 2.8 the lowest.
Their first pass, which makes the chunks, gave 4.1, and its worst query 0.13.

## Where the columns are

| Option | Verdict |
|---|---|
| Pack the leaves that are scanned often | It needs no second copy. But a leaf has about 100 rows, so by arithmetic its descent and header cost 4 ns a row, and text 15 more. Lookups in it are slower too. Not built |
| A column store that writes keep up | Every commit would pay, and it is a new format. Not built |
| Least and greatest values in inner nodes | Each update would have to change its parent, which replay could then not queue. Not built |
| **A cache, which any change to a stripe voids** | A change costs one atomic add, and none until the node has had a long scan. Nothing is stored or logged. It does nothing for a table that is updated everywhere, such as the night's `accounts` |

## When it is right

The tree counts changes to each page, at the three places that already tell the row cache. The first design added the parent's count to its
leaves'. After a split a stripe has other leaves, so that sum could come out the same, and the two are now kept apart.

A chunk has no snapshot of its own. A stripe is steady from the position of the scan that met only finished writers there, and an older
snapshot that finds the same lowers that position. A rule by the newest writer would have failed behind any long transaction.

**A bug that was on the development branch for a quarter of an hour.** A scan on page servers asks for leaves ahead. One of those could be older than the
count of its stripe, so a change in between was counted and not seen, and later snapshots would have shared stale chunks. It was found by reading.
A leaf that is copied ahead now carries its own count.

## When chunks are made

At the second whole scan with no change in between. So a table that keeps changing never pays, nor does a report that runs once. A chunk that
the pool has given up is made again only at its fourth miss.

**Wrong guess: a stripe that has changed should rest.** The night's range summary over 400,000 accounts, beside 200 and 1,000 payments a second, took 993 and
1,418 µs. With a second's rest before making chunks again it took 1,382 and 1,562, and 0.3.0 took about 1,530 and 1,580. That was committed and reverted.

A repeated dump made chunks of every column. Beyond memory its second pass took 3,300 µs a megabyte for the first's 1,950, and later ones 2,300 to 2,700, so a
statement that only lists rows now makes none.

The planner samples eight stripes. Taking every table as cached would make a selective report that runs once up to ten times slower. So a
table on which nobody has run a full scan keeps its index plans. Two existing cases showed the first costs to be wrong: they chose a scan for
each outer row, and a scan for a list of 20 keys. Chunks now count only for scans with no outer reference, for plain tests, and after 0.1 ms.

`BATON_DEBUG_PACKING` in a node's environment packs every leaf and makes stripes of two, so that the differential tests' small tables meet both.
