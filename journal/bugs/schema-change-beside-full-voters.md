# A schema change beside full voters stopped all reads

**Found by** an independent tester (a model).

**How it showed.** With both synchronous replicas' disks wholly full, the 94th large `CREATE FUNCTION` hung. The primary stepped down, and no node answered.

**Cause.** The catalog stays open on a full disk, so that tables can be dropped, and nothing bounded its log.

**Fix.** While no voter has room for another file of log, a change to the catalog gets 53100 if it would come within a sixteenth of the end of the present one, its rollback included.

**Test.** `test_full_disk.py::test_a_schema_change_whose_log_the_voters_cannot_store_is_refused`.

**Cost.** The primary does not know of the voters' spare files, so near the end of a file it refuses a change that one of those could have taken.
