# Conversions forgot the modifier

**Found by** an independent tester (a model).

**How it showed.** `'{5}'::int[]::bit(8)[]` gave 10000000, and 30 from JSON gave zero for an `interval day`. An explicit cast of a ROW did not cut its
strings.

**Cause.** Each converted to the bare type first, and a record's cast did not know that it was explicit.

**Fix.** Elements and JSON values are read with the modifier, and casts of records and arrays carry their context.

**Test.** `tests/sql/cases/values/rows_as_values.case`.
