# With `log_dir`, a voter's other device set the retention limit

**Found by** an independent tester (a model).

**How it showed.** A voter had 8,000 MB for data and 400 MB for its log. A reader got 40001 at 400 MB of old versions.
With the sizes the other way round, a slot was lost at 256 MB of log.

**Cause.** A node reported the free room of its fuller device alone, and the primary paired that with either capacity.
Page servers reported no second device at all. A full replica made the opposite mistake: it added the log's bytes to
the data device's room, and so could give its folder up for a copy that did not fit.

**Fix.** A node with two devices reports both, and each limit goes by the one that holds the bytes. So does a full
replica's choice. A page server's report has the new numbers only in protocol 5. Writers are still slowed by the fuller
device, which ends nothing.

**Test.** `tests/cluster/test_two_devices.py`, and `FreshStart.ACopyMustFitEachOfTwoDevices`.
