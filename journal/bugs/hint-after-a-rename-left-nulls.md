# After a column's rename, the hint led to NULLs

**Found by** an independent tester (a model).

**How it showed.** The subscriber said to add the column, and its old rows then had no values in it.

**Cause.** The hint and the manual knew only of added columns.

**Fix.** Both say to make the publisher's change. Adding it all the same is still allowed, as is any other difference
that an operator makes.

**Test.** None: only words changed.
