# A new column with `DEFAULT 'now'` differed on a subscriber

**Found by** an independent tester (a model).

**How it showed.** After the same `ADD COLUMN` on both sides, old rows had two different times, and the state was `following`.

**Cause.** The publisher [tells of a default that is not immutable](new-columns-values-differ-on-a-subscriber.md), and this one
was a constant by the time that it looked.

**Fix.** It also defines the default as of a later time, and tells if the stored text differs. Looking for the words would miss
them in arrays and ranges, or find them in plain text.

**Test.** `test_new_values_that_cannot_be_computed_again_stop_it` in `tests/e2e/test_reused_names.py`.
