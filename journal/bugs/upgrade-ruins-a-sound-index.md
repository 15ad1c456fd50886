# The upgrade ruined a sound index

**Found by** an independent tester (a model).

**How it showed.** Before its release, the upgrade rebuilt a unique index with a function of the same name in `public`. Lookups missed rows.

**Cause.** To mend keys written under a session's settings, it rebuilt any index whose function gave other keys. It ran that under the server's search path and time zone.

**Fix.** It only warns. Nothing records the application's settings, and no reading of a body proves that they do not matter. An index that must be rebuilt for another reason still gets the server's.

**Test.** `tests/formats/test_upgrade.py`.
