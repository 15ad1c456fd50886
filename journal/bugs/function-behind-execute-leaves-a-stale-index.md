# An index went stale behind EXECUTE

**Found by** an independent tester (a model).

**How it showed.** An indexed function called another by a name that it put together. Replacing that one left the old keys.

**Cause.** Calls were found only by the words in a body.

**Fix.** In a body with `EXECUTE`, the start of a name at the end of a string counts as the name.
The first try counted such a body as calling everything, which [harmed other indexes](unrelated-names-rebuild-an-index.md).
That missed a name that comes from a row. Now that an index is rebuilt [only if its keys change](new-view-spoils-an-index.md), such a body counts as calling everything again.

**Test.** `tests/sql/cases/schema/names_in_indexed_bodies.case`.
