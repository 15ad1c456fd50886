# A plain name in a function's body stopped a restore

**Found by** an independent tester (a model).

**How it showed.** An index or check on such a function failed each time. If the function handled errors, the index got wrong keys.

**Cause.** Functions ran under the empty search path that the dump's own statements need.

**Fix.** The restore gives a second path in `baton_restore.search_path`: the owner's own, then the restorer's. The server uses it for
upkeep, but never below a definer, whose path a caller must not choose. Setting the real path would not do, since a user's `lower(varchar)`
would then capture the dump's calls of the built-in. PostgreSQL has no such setting, so a restore into it keeps the empty path.

**Test.** `tests/e2e/test_restore_order.py`.
