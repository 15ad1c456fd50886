# A dump of PostgreSQL dropped a type's collation

**Found by** an independent tester (a model).

**How it showed.** `min()` gave another row after a move.

**Cause.** Only the columns of tables were looked at.

**Fix.** Domains and the fields of composites are listed too.

**Test.** `tests/differential/test_moving_awkward_schemas.py`.
