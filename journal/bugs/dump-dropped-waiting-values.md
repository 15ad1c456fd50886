# A dump lost the values that an upgrade had kept

**Found by** an independent tester (a model). Its second half was a known issue.

**How it showed.** A generated column waited, since its function had been replaced. The dump left its values out, and the restore computed others in silence.
Where a foreign key made the dump keep them, the restore served them as right, and took a second row for the same key.

**Cause.** The dump took every waiting value for one that can be had again, and a restore had no way to make a column wait.

**Fix.** The values are left out only if all the table's generated columns wait, call no function and are in no foreign key. Otherwise they are dumped, and one of the restore's last steps marks each column that waited.
PostgreSQL is refused such a dump. So is a cluster at version 5, since 0.5.0 overwrites what has the mark.

**Test.** `tests/e2e/test_dumps_of_waiting_values.py`, and `test_a_dump_carries_what_the_upgrade_left` in `tests/formats/test_upgrade.py`.
