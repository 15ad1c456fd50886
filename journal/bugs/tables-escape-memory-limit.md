# The definitions of tables escaped the memory limit

**Found by** an independent tester (a model).

**How it showed.** Empty tables of 400 columns took a node with 128 MB to twice what is promised, and a restart did not help.

**Cause.** The catalog is all in memory, and no schema change asked for room.

**Fix.** Once the catalog has two fifths of the heap, or the heap is full, a statement that makes it larger gets 53200. That is
judged by its size before and after, in the one function through which all schema changes pass, so it covers comments,
views and `DO`. Dropping and renaming still work. Roles and privileges have an eighth more, so that a catalog that tables have
filled does not stop a password from being changed. The upgrade is never refused, and a folder with a larger catalog opens.

**Test.** `test_tables_are_refused_before_their_definitions_fill_the_memory` in `tests/e2e/test_kept_memory.py`.

**Cost.** A schema that fitted only by breaking the limit needs more `memory` to be restored or to grow. On a busy node each
schema change walks the catalog once more. Not measured. A replica cannot refuse what its primary has accepted.
