# A restored subscriber skipped what its slot had given since the backup

**Found by** an independent tester (a model).

**How it showed.** A subscription to an existing slot was backed up before it was first enabled. Restored and enabled, it went
on from wherever the slot had got to.

**Cause.** Naming a slot means taking it as it is found, and that leave lasted through a restore or a recovery.

**Fix.** It is stored with the position in our own log, and lapses once commits after that have been given up, unless every
table is still to be copied.

Storing the slot's position at once was set aside. The slot need not exist yet, and a common recipe advances it before enabling
the subscription.

**Test.** `tests/e2e/test_restored_subscribers.py`.

**Cost.** It also stops if the slot has not moved. After `baton recover` it needs cluster version 5.
