# How an enum's values are stored

Alembic, Sequelize, TypeORM and drizzle-kit all create enums, and a schema with one did not load. A label can be added
anywhere in the order, or renamed, on a table of any size, and neither may wait for writers or touch a row.

| A value holds | Why not |
|---|---|
| The label's OID, as in PostgreSQL | Every comparison would need the catalog, and index keys compare as bytes |
| Its rank and its text | Printing needs no catalog, but renaming a label would copy every table that has it |
| A rank of 32 bits | Fixed width, but two dozen labels added at one place use up a gap, and ranks in indexes cannot be renumbered |
| The type's OID and a rank of any length | Chosen. It takes five bytes for each of the first 255 labels |

None of these was timed. Comparisons, hashes, sorts and keys are those of `bytea`, and run on any core. Reading and
printing ask the session, so an expression that does either runs on one core.

Stored SQL names types and labels by OID, as it does the relations in `regclass` literals, so a renaming locks no table.
The change stream logs the labels with each table's shape, and so decodes a change after the type is gone.

A statement that waited for a row can meet a label newer than its catalog, so printing falls back to the newest one.
PostgreSQL forbids using a label in the transaction that adds it. Here a rollback removes rows and index entries along
with the label, so it is allowed.
