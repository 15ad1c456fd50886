# Schema changes that waited acted on the table that used to have the name

**Found by** an independent tester (a model).

**How it showed.** Behind a swap of two tables' names, ALTER PUBLICATION published the retired table and
CREATE UNIQUE INDEX CONCURRENTLY guarded it. CREATE VIEW got 40001 under READ COMMITTED.

**Cause.** These resolved a name with no lock, and then locked by OID.

**Fix.** `Edit::resolve_table` notes each such name, and `ddl::execute` confirms them all at the end. If one
has moved, or a shape that the statement relied on has changed, the statement is undone and run again. With a
fixed snapshot it gets 40001.

**Test.** `tests/sql/cases/schema/after_a_wait.case`.

**Cost.** A concurrent build behind a swap scans twice.
