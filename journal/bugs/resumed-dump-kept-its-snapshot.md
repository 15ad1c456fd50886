# A dump that another role finished kept its snapshot

**Found by** an independent tester (a model).

**How it showed.** A superuser resumed the night's dump, or anyone did with `--resume-within 0`. Its snapshot held cleanup back for two more hours.

**Cause.** Only a keeper that had renewed the name dropped it, and only the name's owner can renew it.

**Fix.** A resumed dump always lets the name go. If the name is another role's and the session may become that role, it does so to renew and drop it.

**Test.** `tests/e2e/test_resumed_dumps.py`.
