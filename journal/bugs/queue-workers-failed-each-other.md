# A queue's workers failed each other

**Found by** an independent tester (a model).

**How it showed.** Serializable workers with different jobs got 40001 if the jobs were wide, or were found through GIN, a covering index, a filter or a merge of partitions.

**Cause.** Each of those recorded a read that `SKIP LOCKED` should have excused: of the side tree, of a token's list, of an entry that was put back under its key, or of rows that were only read ahead.

**Fix.** The side tree is read through `side_tree_in()`, which records nothing. Token scans and lookups in joins take the use of their table. An entry that is put back for the same row counts as erased. A worker's scan reads ahead only a sixteenth of what its filter has turned away, and a row that waits in a merge counts as skipped until it is locked.

**Test.** `test_workers_do_not_fail_each_other`.

**Wrong guess.** At first a worker's batch did not grow at all. A tester measured 168 ms against 12 ms to pass 500,000 finished jobs.
