# A transaction's changes shared one position

**Found by** an independent tester (a model).

**How it showed.** A model of a consumer that resumes after its last change's position lost the rest of that
transaction.

**Cause.** Every message carried the commit's position less one.

**Fix.** Each change has the position of its own first byte in the log, which is the same on every node and at every
reading.

**Test.** `test_each_change_has_a_position_of_its_own` in `tests/e2e/test_slots.py`, and
`tests/stream/commit_reader_test.cpp`.

**Cost.** 16 bytes for each piece of an open transaction.
