# A cancelled commit notified twice

**Found by** an independent tester (a model).

**How it showed.** A batch's notifications arrived twice.

**Cause.** They were logged before the cancel was noticed, and again by a second try at the commit.

**Fix.** There is [no second try](failed-save-stores-the-position.md).

**Test.** `test_a_commit_that_failed_is_not_tried_again` in `tests/e2e/test_following.py`.
