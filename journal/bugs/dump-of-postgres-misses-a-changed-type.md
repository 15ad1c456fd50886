# A dump of PostgreSQL missed a changed type

**Found by** an independent tester (a model).

**How it showed.** After a migration during the dump, the restore had values that the source never held.

**Cause.** The guard knew only enums that were a column's own type.

**Fix.** It follows domains, arrays and composites, and compares composites' fields. It also compares functions and triggers, which
PostgreSQL prints from its newest catalog.

**Test.** `tests/differential/test_moving_awkward_schemas.py`.
