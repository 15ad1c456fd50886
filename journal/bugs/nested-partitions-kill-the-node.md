# A query over 1,500 levels of partitions ended the node

**Found by** an independent tester (a model).

**How it showed.** The stack overflowed in planning.

**Cause.** Partitions could nest without limit, and many walks over them recurse.

**Fix.** They nest at most 100 deep, whether created or attached. The planner also measures its stack there, for a
deeper tree from an older folder.

**Test.** `tests/sql/cases/schema/deep_nesting.case`.
