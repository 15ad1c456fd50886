# A replica called an index valid that rows did not fit

**Found by** an independent tester (a model). It came from [an earlier fix](old-primary-leaves-an-index-behind.md), and no release had it.

**How it showed.** At cluster version 4, `indisvalid` was false on the primary and true on its replicas.

**Cause.** The state of a mended index was only in the primary's memory.

**Fix.** The shape lists those with misfits, in bytes that 0.4.0 ignores. Only the system views read that list, so nothing relies on it after 0.4.0 has led.

**Test.** `tests/cluster/test_misfits_at_version_4.py`.
