# A kept relpartbound showed a later bound

**Found by** an independent tester (a model).

**How it showed.** A loop that detached a partition and attached it again with `pg_get_expr(r.relpartbound, r.oid)` got NULL for the bound.

**Cause.** The value held only the partition's OID.

**Fix.** It holds the bound's text too, which is given once the partition no longer has that bound. Such a text has ISO dates in UTC, whatever the session's settings.
Packed values lost, since a user can write any text as a `pg_node_tree`.

**Test.** `tests/sql/cases/routines/shapes_beside_changes.case`.
