# Setting transaction_timeout inside a transaction did nothing to it

**Found by** an independent tester (a model).

**How it showed.** SET LOCAL neither started nor lifted the limit.

**Cause.** Only the start of a transaction read the setting.

**Fix.** Every change of it restarts or stops the timer.

**Test.** `tests/pgwire/session_steps_test.cpp`, `TransactionTimeoutTakesEffectInsideATransaction`.

**Cost.** None.
