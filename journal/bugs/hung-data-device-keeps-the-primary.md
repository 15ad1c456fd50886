# A primary whose data device hung was never replaced

**Found by** an independent tester (a model).

**How it showed.** With the log on another device, payments stopped for as long as the device hung, and every health
check passed.

**Cause.** Only unsaved log counted as a stall, and sessions that wait for pages write none.

**Fix.** Each voter writes, syncs and reads one block on its data device twice a second, and its beacon says how long
that has been silent. A primary steps aside after 5 s if both other voters' devices answer. Timing the real reads
instead would miss an idle node, whose vote needs that device too.

**Test.** `tests/cluster/hung_device_test.cpp`.

**Cost.** Two small syncs a second on each voter. A device that hangs only for some blocks, or is merely slow, is not
noticed.
