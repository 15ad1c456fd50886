# A column that awaited its upgrade could be read

**Found by** an independent tester (a model).

**How it showed.** Triggers, policies, a partition's parent and new constraints saw the old value.

**Cause.** Only the columns that a statement names were checked.

**Fix.** A plan lists each waiting column that it can come to read. New checks and exclusion constraints get 55000 too.

**Test.** `test_nothing_reads_a_waiting_column_by_another_way` in `tests/formats/test_upgrade_without_room.py`.
