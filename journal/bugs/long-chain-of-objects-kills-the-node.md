# Dropping a long chain of objects ended the node

**Found by** an independent tester (a model).

**How it showed.** `DROP DOMAIN ... CASCADE` over 3,000 domains overflowed the stack.

**Cause.** A drop recurses into what depends on it, with no limit.

**Fix.** Types nest at most 100 deep, which is checked wherever a shape is saved. Other chains, and older folders'
types, have no limit, so a drop also measures its stack and gets 54001.

**Test.** `tests/sql/cases/schema/deep_nesting.case`.

**A failed try.** With only the guard, a chain of 100 domains could not be dropped: each level kept several copies of a
shape on the stack. The largest frame now returns before the next drop begins.
