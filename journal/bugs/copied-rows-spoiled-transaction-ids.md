# Copying a table back from a restored backup spoiled the live cluster's transaction IDs

**Found by** an independent tester (a model).

**How it showed.** After the runbook's drill, `pg_xact_status` forgot most recent payments, and the change stream gave their 32-bit IDs again.
Two later recoveries also gave the same IDs, so lost payments were called committed.

**Cause.** Restoring a dump moved IDs to exactly the dump's, whose low bits were those of an earlier time. And once IDs were ahead of the
epoch, a loss moved them by one step whatever its epoch was.

**Fix.** A skip of over a million is rounded up to whole turns of the ring of outcomes, and from 2^30 on to whole turns of 32 bits. After a loss, IDs go
by the epoch plus the lead that they had. Not skipping for a dump with no `xid8` column was rejected, since `txid_current()` is stored as a `bigint`.

**Test.** `tests/e2e/test_skipped_ids.py`.

**Cost.** Larger gaps in IDs.
