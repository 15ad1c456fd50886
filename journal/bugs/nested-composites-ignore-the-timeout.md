# Nested composites ignored the timeout

**Found by** an independent tester (a model).

**How it showed.** With 20 levels of two fields each, CREATE TYPE ran for 13 s under a timeout of 100 ms.

**Cause.** Walks over a type's fields visit each path, and the paths double at each level.

**Fix.** A type may have 100,000 fields in all. That is counted once for each type, before any such walk, and again for
the types that contain one which grows. A yield in this walk would have left the others.

**Test.** `tests/sql/cases/schema/deep_nesting.case`.
