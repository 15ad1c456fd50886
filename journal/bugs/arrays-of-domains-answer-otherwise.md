# Three wrong answers where arrays and domains nest

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `'{abcd}'::codes` gave `{abc}`, for a domain over an array of a `varchar(3)` domain | Only the outermost type was asked whether its elements have a domain | Every level is |
| `prices = '{1.26}'` missed the row that the same text had stored as `{1.3}` | Overloads are resolved on base types, so the literal got no scale | An untyped operand or branch gets the modifier of the array of a domain beside it |
| `ARRAY[a, b]` of a domain over an array had two dimensions | No value can hold an array as an element | 0A000, as the name of that type already got |

Stored text must keep its meaning, or indexes would be stale. So a new definition stores the rounded literal, and an old one is read as before. Old definitions with such an `ARRAY` still work and are restored.
The domain's checks are not run on the literal, where PostgreSQL may give 23514: that would make it no constant, which a partial index needs.

**Test.** `tests/sql/cases/types/arrays_of_domains.case`, which PostgreSQL 15 passes too.
