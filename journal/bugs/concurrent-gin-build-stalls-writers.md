# A concurrent GIN build stalled writers

**Found by** an independent tester (a model).

**How it showed.** An update of one article waited over 15 s beside a concurrent trigram build.

**Cause.** The repair split a row again for each of its thousands of entries, with up to 256 rows locked.

**Fix.** The last row's keys are remembered, and a batch is limited by its entries too.

**Test.** `tests/e2e/test_bounded_waits.py`. It counts the readings.
