# An index went stale behind EXECUTE

**Found by** an independent tester (a model).

**How it showed.** An indexed function called another by a name that it put together. Replacing that one left the old keys.

**Cause.** Calls were found only by the words in a body.

**Fix.** An immutable function that comes to an `EXECUTE` counts as calling everything. Its index is rebuilt at each change of a function or view.

**Test.** `tests/sql/cases/schema/names_in_indexed_bodies.case`.
