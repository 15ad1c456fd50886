# The two releases disagreed about accents

**Found by** an independent tester (a model). No release had it.

**How it showed.** After an upgraded node had led, a replica of 0.4.0 missed 'Ștefan' in a table that was partitioned by `unaccent`.
As primary, 0.4.0 took a duplicate of a generated column, and refused all inserts for a unique index.

**Cause.** The corrected `unaccent` did not wait for the cluster version. Indexes were kept apart, but a row's partition and its stored values cannot be.

**Fix.** The extension's function is a row of the catalog, so it keeps its old body until version 5. One transaction then gives it the new body, and
mends every table that derives something with it. A snapshot therefore has the function that fits its rows, and a writer with an older one gets 40001.

**Options that lost.** A flag in the process would change under a running query. Mending each table in a transaction of its own shows stale generated values meanwhile,
and misses a table that is made just after the version is raised.

**Left.** The other corrections are in the binder and the matcher: `IN` lists, comparisons of composites, domains in polymorphic results, and odd cases in patterns. To make them wait,
every query at version 4 would have to give 0.4.0's wrong answers again, from a second copy of that code. That was judged worse than what remains, which needs such an expression in a key
and a node of 0.4.0 beside an upgraded primary. See `test_corrected_keys_in_mixed_releases.py` and `test_old_primary_again.py` in `tests/known_issues`.

**Test.** `tests/cluster/test_unaccent_in_a_roll.py`.

**Cost.** All those tables are locked together, once, until the last is mended.
