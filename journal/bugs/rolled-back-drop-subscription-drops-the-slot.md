# A drop that a pipeline rolled back had dropped the slot

**Found by** an independent tester (a model).

**How it showed.** The subscription was back, without its slot.

**Cause.** The drop was not committed at once, as the other commands that reach the publisher are.

**Fix.** It is now.

**Test.** `test_a_pipeline_cannot_bring_a_subscription_back_without_its_slot` in `tests/e2e/test_following.py`.
