# A copy that started again reached consumers twice

**Found by** an independent tester (a model).

**How it showed.** After one lost connection, a consumer had up to 560,000 of 400,000 rows.

**Cause.** The ranges were streamed, but a publication via the root does not send the truncation that took them back.

**Fix.** As for [the drop that emptied a publisher](drop-subscription-empties-the-publisher.md): a published table is copied in
one transaction.

**Test.** `test_consumers_get_nothing_of_a_copy_that_was_cut_short` in `tests/e2e/test_first_copies.py`.
