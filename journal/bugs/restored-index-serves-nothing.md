# A restored index no longer served its upsert or query

**Found by** an independent tester (a model).

**How it showed.** After a dump and restore, or a move from PostgreSQL, `ON CONFLICT` failed for want of a matching index (42P10), and queries
stopped using the index. That took a list of enum labels, a domain with a modifier, a cast between arrays, or `NOT BETWEEN SYMMETRIC`.

**Cause.** A dump has [the shown text](../shown-expressions.md), which binds to another tree than what the application writes.
The planner and `ON CONFLICT` each had their own comparison of trees, and both took those differences for real.

**Fix.** Both use `src/sql/bind/same_value.h`. It looks through casts that only drop a modifier or a domain, shared operands, and the forms of
lists and negations. It also tells apart two calls of a polymorphic function whose arguments differ only in their domain, which the planner did not.

| Option | Why not |
|---|---|
| Bind both spellings to one tree | It changes the plans and result types of statements that have no index, and which functions a shipped plan names |
| Dump Baton's definitions as they were written | `pg_dump` and moves from PostgreSQL would still have the bug |

**Test.** `tests/differential/test_restored_indexes.py` makes generated indexes again from their shown definitions.
