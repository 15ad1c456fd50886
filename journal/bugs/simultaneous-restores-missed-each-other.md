# Restores that finished together started their sequences together

**Found by** an independent tester (a model).

**How it showed.** Restores from one folder that were launched at once gave sequences the same first value, or nearly.

**Cause.** Each read the others' notes before it wrote its own.

**Fix.** A lock in the folder covers both steps.

**Test.** `test_a_restore_waits_for_the_note_of_one_that_is_finishing` in `tests/e2e/test_two_restores.py`.

**Cost.** A restore that is frozen in those few milliseconds holds the others up until it goes on or ends.
