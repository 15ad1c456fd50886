# A restore, a check and a rebuild took the caller's settings

**Found by** an independent tester (a model).

**How it showed.** A restore exited 0 with a unique index that took duplicates, if the owner's search path was set `IN DATABASE` or for the database, or if the restorer's role had a time zone. `baton check` called a sound index damaged, and the manual's cure then built it in the wrong zone.

**Cause.** Three places each worked out a part of the owner's settings. The command read the path from `pg_roles`, which lacks the settings `IN DATABASE`. The server laid the owner's stored settings over the restorer's, so the restorer's showed through. A check and a rebuild used none.

**Fix.** `OwnersSettings` starts from what the owner would log in with. It serves all of a restore, and every index entry that a superuser works out for another role. What the session has chosen itself still wins. A check that finds a difference also tries the settings of up to eight writers, since an owner often cannot log in. It never tries their paths, which would run their functions with the owner's rights.

**Rejected.** The owner's settings for all upkeep: `REFRESH` and `ALTER TYPE` go by the session's zone in PostgreSQL, and scripts rely on that. The checker's own settings as a last try: that would hide just what a restore by the same role had damaged. The owner's path in a restore's early loads: a domain's function could then read a table that is not loaded yet, where today it fails and is put off.

**Cost.** A dump with functions is no longer restored into an earlier release than the command's. A check of a damaged table with such an index reads it up to nine times. A restore still cannot know the settings of a writer who is not the owner.

**Test.** `tests/e2e/test_settings_of_tools.py`, which also has 0.6.0 damage an index and sees the check find it.
