# Reading ahead swallowed a cancel

**Found by** an independent tester (a model).

**How it showed.** On a slow disk, a prepared write ignored a cancel and its timeout, and committed.

**Cause.** Its pages are read before it begins. No timer ran yet, and every error of that read was dropped, though an interrupt is
thrown only once.

**Fix.** The timer starts before the read, and an interrupt is kept for the first statement. Two catches in planning pass
interrupts on too. The session still shows as idle during that read.

**Test.** `tests/e2e/test_bounded_waits.py`. Its first disk stalled `pread`, which stops the whole worker, so the test failed with
the fix too. Now it holds back the results of queued reads.
