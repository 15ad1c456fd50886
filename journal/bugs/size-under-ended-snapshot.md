# Asking for a table's size under an ended snapshot ended the node

**Found by** an independent tester (a model).

**How it showed.** A cursor whose snapshot the retention limit had ended called `pg_relation_size` on a table
that had since been truncated.

**Cause.** The function took the tree from the statement's catalog and read it through a new view, whose pin
did not keep that tree.

**Fix.** It reads through the statement's view, and so gets 40001. The other functions that read trees already
did.

**Test.** `tests/pgwire/stale_shape_test.cpp`, `CannotMeasureATreeThatHasBeenFreed`.

**Cost.** None.
