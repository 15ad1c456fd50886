# SIGHUP accepted a key that everyone could read

**Found by** an independent tester (a model).

**How it showed.** The key was put to use, and the node then refused its next start.

**Cause.** Only the start checked the file's mode.

**Fix.** A reload makes the same check, and keeps the old certificate.

**Test.** `test_a_key_that_others_can_read_is_not_loaded_again` in `tests/e2e/test_tls.py`.

**Cost.** None.
