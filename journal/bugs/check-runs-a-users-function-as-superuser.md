# `baton check` ran a user's function as the superuser

**Found by** an independent tester (a model).

**How it showed.** A role that could create in `public` made `baton_check(oid)`, and the next check made it a superuser.
With `baton_digest(oid)` it had a sound primary disowned.

**Cause.** The command's queries named no schema, and an `oid` fits such an overload better than the built-in's
`regclass`.

**Fix.** Its sessions have an empty search path. Those that check tables keep the usual one, which an index's function
may need, and name `pg_catalog` everywhere.

**Test.** `tests/cluster/test_check_of_nodes.py`.
