# Leads about definitions that needed no fix

Testers (models) suspected these in 0.4.0. A model tried each once on this release.

| Lead | Result |
|---|---|
| A type changes under another session's temporary table | Reading a field gets 42P17 |
| A type, domain or function is dropped under one | 42704 or 42883 for what needs it. The catalog's functions answer. [No primary can know](temporary-tables.md) what a replica's sessions use, so this stays |
| `SET d = d` and `CREATE TABLE AS`, with a value that a `NOT VALID` check of its domain refuses | Both succeed |
| A temporary view under a snapshot from before labels were renamed, or an index dropped | It is made, with the snapshot's labels |
| `ALTER DOMAIN` beside a partition's open writer | It waits |
| Dropping a key of the root while a partition's deferred check waits | 55006 |
| `DROP EXTENSION` under its index | 2BP01 |
| A function sets the zone in the middle of a statement | The rest of the statement sees it |
| A refresh beside an open refresh of the view that it reads | It stores its snapshot's rows, where PostgreSQL waits. No reader waits for a schema change here |
| An index on `f::text` that 0.1.0 or 0.2.0 wrote with few digits | The row can be deleted after the upgrade |
