# A slow link stopped the archive for good

**Found by** an independent tester (a model).

**How it showed.** At 5 Mbit/s, one piece was stored again and again, and no later commit was archived.

**Cause.** An upload counted as silent until its answer came. It still ended well, but the archiver did not
look for pieces past a head that was where it had left it.

**Fix.** Progress is counted in bytes, and little is left unsent in the kernel, which would hide a slow link's
work. After any break the archiver lists the pieces, so a write that shows no progress, as on a slow mount, is
not repeated either.

**Test.** `test_a_slow_upload_is_not_silent` and `test_a_piece_that_was_stored_too_late_is_not_sent_again`, in
tests/e2e/test_unreliable_store.py.
