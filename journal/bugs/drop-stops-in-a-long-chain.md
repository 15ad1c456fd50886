# DROP CASCADE stopped in a long chain

**Found by** an independent tester (a model).

**How it showed.** A chain of about 150 views got 54001.

**Cause.** Each link was a level of recursion, under a limit that keeps the stack from overflowing.

**Fix.** Views and routines are walked with a stack on the heap, and dropped from the far end. A chain through partition keys or types still recurses.

**Test.** `tests/sql/cases/schema/deep_nesting.case`.
