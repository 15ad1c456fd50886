# A table's size in a body ended the node

**Found by** an independent tester (a model).

**How it showed.** `n := pg_total_relation_size('t')`, after a called procedure had truncated the table and committed, read a
freed tree.

**Cause.** The frame kept its last query's catalog, and the function read that catalog's tree through a new view.

**Fix.** [The expression takes a view and its catalog together](expression-in-a-body-sees-an-old-schema.md). Where there is no
view, as in a schema change, the function takes a view and then the newest catalog.

**Test.** `tests/sql/cases/routines/own_views.case`. It shows the old tree by its size, and does not wait for it to be freed.
