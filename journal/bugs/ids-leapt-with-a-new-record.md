# Transaction IDs leapt by billions when etcd's record was made again

**Found by** an independent tester (a model).

**How it showed.** IDs moved on by one to three billion while slots lived on, so a consumer could not match the stream's 32 bits with a snapshot.

**Cause.** A new primary skipped a million IDs for each epoch's number since the last ending, and a new record skips a thousand numbers or more.

**Fix.** It counts the epochs that are in its log. A primary gives no ID until its epoch's record is saved, so none that matters is missing.

**Test.** `tests/cluster/test_ids_after_a_new_record.py`.

**Cost.** None.
