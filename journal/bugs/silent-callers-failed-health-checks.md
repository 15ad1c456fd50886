# Silent callers made health checks fail

**Found by** a model, listing the manual's caveats.

**How it showed.** With a thousand idle connections to the HTTP port, the next was closed at once. A load balancer would
take the primary for dead.

**Cause.** A full port turned the newest caller away.

**Fix.** The oldest goes, as on the peers' port.

**Test.** `test_silent_callers_keep_no_health_check_out` in `tests/e2e/test_descriptors.py`.
