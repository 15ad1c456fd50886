# An index went stale when an overload went away

**Found by** an independent tester (a model).

**How it showed.** After `DROP OWNED`, `DROP SCHEMA` or a schema's rename, a lookup found none of 5,000 rows.

**Cause.** Only `DROP FUNCTION` rebuilt indexes, and it looked in one schema.

**Fix.** `Edit` notes each name that it erases or moves, and rebuilds as the statement ends. If a body then names nothing at all, its index stays, so
that a migration can drop a function and make it again.

**Test.** `tests/sql/cases/schema/names_in_indexed_bodies.case`.
