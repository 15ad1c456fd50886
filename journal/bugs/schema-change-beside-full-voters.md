# A schema change beside full voters stopped all reads

**Found by** an independent tester (a model).

**How it showed.** With both synchronous replicas' disks wholly full, the 94th large `CREATE FUNCTION` hung. The primary stepped down, and no node answered.

**Cause.** The catalog stays open on a full disk, so that tables can be dropped, and nothing bounded its log.

**Fix.** While no voter has room for another file of log, a change to the catalog gets 53100 if it would come near the end of the present one, its own rollback included. Near is 128 kB for a small change, and up to 1 MB for a large one.

**Test.** `test_full_disk.py::test_a_schema_change_whose_log_the_voters_cannot_store_is_refused`.

**Cost.** The primary does not know of the voters' spare files, so near the end of a file it refuses a change that one of those could have taken.

**Wrong guess.** The first fix counted the rollbacks of all transactions, and kept 1 MB from every change. An independent tester (a model) showed that an idle job, or a log in its last megabyte, then refused a `DROP TABLE`. That remains so in a file's last 128 kB.
