# The upgrade rebuilt an index under the server's settings

**Found by** an independent tester (a model).

**How it showed.** An index that a correction concerned got the keys of `public.norm`, where its application called `app.norm`. The first cure only warned of
other keys, which left stale those that 0.4.0 wrote with few float digits.

**Cause.** The upgrade has no client whose settings it could take.

**Fix.** It tries [the likely settings](new-view-spoils-an-index.md), and takes those that come closest to the entries, or else the table's own schema first.
If none fits and the keys depend on the time zone, the index waits unused for `REINDEX`. An index that no correction concerns is rebuilt only if its keys
change with the way that floats or dates are written, and not with the zone.

**Test.** `tests/formats/test_upgrade.py` and `tests/e2e/test_definitions_across_releases.py`.
