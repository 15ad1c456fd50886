# Settings escaped the memory limit

**Found by** an independent tester (a model).

**How it showed.** A role stored megabytes of settings on itself. A hundred idle logins then took a 256 MB
node to 741 MB.

**Cause.** Each login, and each `SET`, copied all of a session's settings without asking for room.

**Fix.** `Settings::with`, through which both pass, asks for room once the settings exceed 32 kB, and gives
53200 while memory is short. A change that shortens a value is always allowed.

That left the role unable to log in at all, since sixteen cached catalogs each held its settings and kept
memory short. The cache of catalogs now keeps as many as fit in an eighth of the heap, and at least two.

**Test.** `test_the_settings_of_a_role_count_at_each_login` in `tests/e2e/test_kept_memory.py`.

**Cost.** A role with over 32 kB of settings cannot log in while memory is short.
