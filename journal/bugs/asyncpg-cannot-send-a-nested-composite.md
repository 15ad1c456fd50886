# asyncpg could not send a nested composite

**Found by** an independent tester (a model).

**How it showed.** The driver failed with "value too large to convert to int32_t".

**Cause.** A row type's or domain's OID was its relation's plus 2^31, and asyncpg keeps a field's OID in a signed
integer.

**Fix.** Clients and system tables see an OID in which that bit has changed places with bit 26. Renumbering the types
was rejected: their numbers are in stored records, arrays, shapes and `regtype` columns, and in the log. So a `regtype`
keeps the old number, and its casts and codecs translate.

That made the cast to `oid` a real one, so no index served a `regtype` until the type got comparisons of its own. An `oid`
column that holds a row type's number from before the upgrade no longer joins to `pg_type`, as after a restore.

**Test.** `tests/e2e/test_binary_composites.py` and `tests/sql/cases/values/rules_of_records.case`.

**Left.** A type from before cluster version 5 [keeps its OID](regtype-renumbering.md). A type that is made after 67 million OIDs have been used can have a high one again. So can any in PostgreSQL,
after two billion.
