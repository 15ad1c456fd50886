# A past table is read by a query of its own

## The problem

Undoing a bad `UPDATE` took a restore of the whole cluster. An importer can read the old rows, but a repair must join them with today's in one statement.
That statement then has two snapshots and two catalogs, and the old table may have other names, columns, indexes, partitions, grants and policies.

## Options

Only the last was built.

| | |
|---|---|
| A function that returns the whole table | Simple, but one wrong row would cost a scan of terabytes |
| A scan that carries a snapshot | The best plans. But operators reach the view in 39 places, and one that was missed would read the present in silence. So would each rule that trusts today's keys. The plan would also depend on the snapshot, which may be a parameter |
| A second session that imports it | Exactly an importer, even for volatile functions. But it must copy the roles and settings, shows in `pg_stat_activity`, and hides what it read from a cursor's check of revoked rights |
| **An inner query in the same session** | It is bound against the old catalog and authorized by the code that serves importers. The outer plan hands it conditions and an order |

The outer plan keeps a filter with all those conditions. So a mistake in handing one down could only be slow or lose rows, and a re-check under READ COMMITTED needs nothing new.
Conditions go down only if they have no user's type or function, since those may mean something else in the old catalog.

Today's table stands in for the estimates. That is wrong if an index is newer than the snapshot: a nested loop then scans the old table for each row. Choosing the join when the snapshot is known would mend it.

## Which column is which

By name alone, two columns that have swapped names would be repaired into each other. By identity alone, a dropped column could not be brought back.
So identity decides, and a name only if its old holder is gone. A column that did not exist is an error, and not NULL, which a repair would store.
The results have no length, scale or domain. With today's, a store would have skipped the cast that an old value needs.

## Cost

The node's CPU for one statement, on a million rows, with 1,003 changed since. These are single runs on a busy machine.

| | Today's table | `baton_rows_at` |
|---|---:|---:|
| One row by its key | 0.02 ms | 0.13 ms |
| 1,000 rows joined by key | 0.9 ms | 2.5 ms |
| `UPDATE ... FROM` of 1,001 rows | 3.0 ms | 7.9 ms |
| A sum of all rows | 10 ms | 12 ms |
| All rows joined with today's | 515 ms | 549 ms |

The first version handed down an order without the number of rows wanted. `ORDER BY owner LIMIT 3` then sorted the table, in 345 ms against 0.03.
