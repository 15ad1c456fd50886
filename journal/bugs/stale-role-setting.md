# A stale role setting locked its user out

**Found by** an independent tester (a model).

**How it showed.** After `ALTER ROLE x SET role = y`, renaming, revoking or dropping y refused every login of
x. A dump with that setting could not be restored.

**Cause.** A login threw for a stored setting as for one of the client's own, and ALTER ROLE required the role
to exist.

**Fix.** As in PostgreSQL, the login gives a warning and goes on as the user itself, and ALTER ROLE gives a
notice for a missing role. A role that the client asks for is still required.

**Test.** `tests/pgwire/session_steps_test.cpp`, `AStoredRoleSettingThatHasGoneStaleKeepsNobodyOut`.

**Cost.** None.
