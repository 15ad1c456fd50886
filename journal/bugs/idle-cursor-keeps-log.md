# An idle cursor kept a lost slot's log

**Found by** an independent tester (a model).

**How it showed.** A cursor on a slot function stalled after one fetch, and the log grew far past `slot_retention`.

**Cause.** Its reader held the log by itself, and learned of the slot's loss only at the next fetch.

**Fix.** The function lets go of its readers whenever it returns rows. The slot alone keeps the log.

**Test.** `test_an_idle_cursor_keeps_no_log` in `tests/e2e/test_slots.py`.

**Cost.** A reader is opened again for each batch of rows.
