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

**What is left.** A query of `pg_attribute` or `information_schema` still makes the rows of every table.
