# A setting changed a function's index key

**Found by** an independent tester (a model).

**How it showed.** With an index on a function whose body is `$1::text`, sessions with different `extra_float_digits` got XX002
for each other's rows.

**Cause.** [The earlier fix](float-text-index.md) set the expression's own context, and a body takes the session's.

**Fix.** A key that calls a function runs under the default settings. They are real settings, and no copy of a context, since a
`SET` clause or a query in the body would lose that.
The first try also fixed the order of a date's fields. That broke an index that reads day-first texts in a database where every
session is day-first, so only the ways of writing are fixed.

**Cost.** An older entry that was written under other settings is not found until `REINDEX`. `baton check` names such indexes.

**Test.** `tests/sql/cases/routines/settings_in_bodies.case`.
