# A closed schema's types could be used

**Found by** an independent tester (a model).

**How it showed.** Casts, columns, parameters and variables could have them, which also kept their owner from dropping
them.

**Cause.** Only an enum in a column's definition was checked.

**Fix.** Each place that reads a type's name checks the schema written before it. Sessions share compiled bodies, so
those are checked at each call.

**Test.** `tests/sql/cases/roles/closed_schemas.case`.
