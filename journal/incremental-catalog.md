# A catalog that changes by little

**Problem.** Every schema change read all shapes again and made a whole new catalog. A migration of many tenants was quadratic, and each idle
session could keep a whole old catalog alive.

**Sharing.** A catalog's maps are copy-on-write B+-trees (`shared_map.h`), so a new version costs the paths that changed. Ordered maps were needed,
for system tables and for "what is in this schema", and immer has none.

**Finding what changed.**

| Option | Against |
|---|---|
| Scan all rows, and decode only those that differ | Still in proportion to all tables |
| A list in memory, kept by whoever commits | A replica has none, and savepoints would need code |
| **Notes in the catalog's own tree** (`change_notes.h`) | A few more rows for each change |

Notes are undone, recovered and replicated with the rows that they describe. Old ones are erased, and a catalog from before them is read whole.

The node's CPU for one change, in microseconds, as the median of three runs of 40:

| Among | CREATE TABLE | ADD COLUMN | CREATE INDEX | RENAME | DROP TABLE |
|---|---|---|---|---|---|
| 10 tables | 625 | 297 | 358 | 260 | 416 |
| 5,000 | 704 | 429 | 479 | 292 | 573 |

**Describing one table** made the rows of every table. Now a filter tells the system table below it what its columns must equal (`wanted_tables.h`).
The filter stays, so a table may ignore that. Values from another table's rows are not passed: the rows are made once for a run, and making them for
each outer row would be quadratic for a table that ignores them. So a join from `pg_class` by name still lists every column.
