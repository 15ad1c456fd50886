# A restore, a check and a rebuild took the caller's settings

**Found by** an independent tester (a model).

**How it showed.** A restore exited 0 with a unique index that took duplicates, if the owner's search path was set `IN DATABASE` or for the database, or if the restorer's role had a time zone. `baton check` called a sound index damaged, and the manual's cure then built it in the wrong zone.

**Cause.** Three places each worked out a part of the owner's settings. The command read the path from `pg_roles`, which lacks the settings `IN DATABASE`. The server laid the owner's stored settings over the restorer's, so the restorer's showed through. A check and a rebuild used none.

**Fix.** `OwnersSettings` starts from what a role would log in with. A restore takes the owner's. A build or a check asks `Writers`, which knows who can log in and insert.
A caller that is like one of those keeps its own settings. Any other takes the owner's, or those that all writers share. What the session has chosen itself still wins.
If the writers differ, a check that finds a difference tries each, and names the one that fits. It never tries their paths, which would run their functions with the owner's rights.

**Failed first.** The owner's settings for every key that a superuser works out, and a check that passed if any writer's fitted. A second tester spoiled a sound index that way,
under an owner that only runs migrations and under one that cannot log in. The check also passed an index that fitted only an idle role.

**Rejected.** The owner's settings for all upkeep: `REFRESH` and `ALTER TYPE` go by the session's zone in PostgreSQL, and scripts rely on that. The checker's own settings as a last try: that would hide just what a restore by the same role had damaged. The owner's path in a restore's early loads: a domain's function could then read a table that is not loaded yet, where today it fails and is put off.

**Cost.** A dump with functions is no longer restored into an earlier release than the command's. A check of a damaged table with such an index reads it up to nine times. A restore still cannot know the settings of a writer who is not the owner, and a rebuild cannot know which of several differing writers really writes.

**Test.** `tests/e2e/test_settings_of_tools.py`, which also has 0.6.0 damage an index and sees the check find it.
