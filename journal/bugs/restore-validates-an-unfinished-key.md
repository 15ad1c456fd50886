# A restore made a partitioned table's unfinished key valid

**Found by** an independent tester (a model).

**How it showed.** After `ALTER TABLE ONLY ... ADD PRIMARY KEY`, a dump and a restore, `SELECT DISTINCT id` gave duplicates.

**Cause.** The dump wrote that key as any other. The restore then left it valid above a partition's invalid part, and queries trusted it.

**Fix.** The dump adds such a key with `ONLY`, after the attachments and, as a second tester (a model) found it must, before the views. Leaving it out, like an unfinished index, would have stranded the views that group by it.
Older dumps and upgrades can still leave an invalid part, so a query now trusts a key only if every partition's part is valid.

**Test.** `test_an_unfinished_key_is_not_trusted`, in `tests/e2e/test_dump_misfits.py`.
