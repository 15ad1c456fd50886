# One silent request failed the whole backup

**Found by** an independent tester (a model).

**How it showed.** The repeat of the upload succeeded, but the node had hung up.

**Cause.** The node and the request both had 30 s, and the taker told the node nothing while it waited.

**Fix.** From protocol 5 on, a taker that waits for its folder says so every 5 s, for up to ten minutes at a
time. The node gives up only if it can neither send nor hear. It also lets the taker hang up first, since a
word that came after its close would reset the connection. A longer limit alone would have kept log for takers
that are dead.

**Test.** `test_a_backup_outlasts_a_silent_store`, in tests/e2e/test_unreliable_store.py.
