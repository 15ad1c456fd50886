# An old view stopped every dump

**Found by** an independent tester (a model).

**How it showed.** After the upgrade, a view of 0.4.0 with `VALUES (t.*)` failed, and so did every dump of its database.

**Cause.** `VALUES` had learned to expand a star, and stored text is bound anew. 0.4.0 took the star for one row.

**Fix.** A new definition stores the columns, so a star that is left is old. Stored and dumped text is read with `COALESCE(t.*)` in its place. An earlier fix only gave such views 42P17, which still stopped dumps.
Two other kinds of view did the same. A recursive query may again start with a domain and go on with its base type, and a view that sorts or groups unlike records fails only when it is read.

**Test.** `tests/e2e/test_old_meanings.py`.
