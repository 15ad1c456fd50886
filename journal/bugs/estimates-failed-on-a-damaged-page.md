# One damaged page stopped every dump, `baton check` and its own table's drop

**Found by** an independent tester (a model).

**How it showed**: With the last leaf or the root of any table or index damaged, every read of `pg_class` got XX001, so no sound table could be dumped
or checked. With a root or some inner pages, `DROP TABLE` and `TRUNCATE` failed too. `baton backup take` only said to run it again.

**Cause**: `pg_class` and a drop estimate a tree's size from a few pages, and failed with any of them. The node closed a backup's connection without saying why.

**Fix**: No estimate fails for damage. A damaged node counts as being like its parent, and `pg_class` samples the tree's other end. The planner's counts and samples
had the same fault, which failed queries on a table's sound rows. A folder's copy now ends with the error, which the node also logs.

**Test**: `test_estimates_and_tools_do_without_the_page`. A second tester got the same failure from a row whose rollback needs a damaged page of old versions:
`test_tools_do_without_a_row_that_sizes_are_estimated_from`.

**Cost**: A table with a damaged root shows a size of zero. One more kind of chunk in a folder's copy. A backup still needs every page. Speed was not measured.
