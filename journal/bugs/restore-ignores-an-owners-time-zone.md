# A restore built indexes without their owner's settings

**Found by** an independent tester (a model).

**How it showed.** A role had a stored `TimeZone`, or an application's setting, that an index's function read. After a restore the role's lookups missed rows,
its unique index took duplicates, and its materialized views had other values.

**Cause.** Of the owner's settings, only the search path reached the function.

**Fix.** In a restore, whatever runs as a relation's owner gets those of the owner's stored settings that can change a result. What the restorer's client chose
at login still overrules them.

**Rejected.** `SET LOCAL` around each step, from the command. An application's setting cannot be unset, so the next owner's function would read an empty text in place of NULL.

**Limit.** A dump has no index entries, so nothing shows that a function ran with some other writer's settings.

**Test.** `tests/e2e/test_restore_order.py`.
