# Idle timeouts stayed off after a failed COPY

**Found by** an independent tester (a model).

**How it showed.** Neither idle timeout ended a session whose last statement was a large COPY that failed.

**Cause.** The rest of the COPY's data stopped the timers, and began no statement whose end would start them.

**Fix.** They run during every wait for a message while no statement is under way.

**Test.** `tests/e2e/test_bounded_waits.py`.
