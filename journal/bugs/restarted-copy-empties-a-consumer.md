# A copy that started again emptied a consumer's table

**Found by** an independent tester (a model).

**How it showed.** A warehouse that merged several branches lost another branch's rows.

**Cause.** The truncation that took the ranges back was streamed.

**Fix.** As for [the drop that emptied a publisher](drop-subscription-empties-the-publisher.md): a published table is copied in
one transaction.

**Test.** `test_consumers_get_nothing_of_a_copy_that_was_cut_short` in `tests/e2e/test_first_copies.py`.
