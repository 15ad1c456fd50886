# A subscriber kept the values of a column whose name had passed to another

**Found by** an independent tester (a model).

**How it showed.** After `DROP note` and then `ADD note` on a Baton publisher, the subscriber had the old notes and said
`following`. Renaming another column to that name did the same.

**Cause.** Changes name their columns, and only a drop and an add in one statement were told of.

**Fix.** The publisher tells a Baton subscriber of every column that gets a name. The subscriber stores under which name each of
its own columns has taken values, and stops if that name is given again. The same change here lifts the stop.

Keeping dropped names on the publisher was set aside: it would also stop a subscriber that had made both changes in time.

**Test.** `tests/e2e/test_reused_names.py`.

**Cost.** Both sides need cluster version 5. PostgreSQL does not tell, so it [is asked](column-replaced-on-postgresql.md).
