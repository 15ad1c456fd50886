# Triggers saw many transactions as one

**Found by** an independent tester (a model).

**How it showed.** 50 transactions gave 2 notifications and 2 transaction IDs.

**Cause.** They shared a commit.

**Fix.** A transaction that runs a trigger, or a default or function that is not immutable, ends its batch.

**Test.** `test_triggers_and_defaults_see_each_transaction_as_its_own` in `tests/e2e/test_following.py`.

**Cost.** Each such transaction waits for its own commit.
