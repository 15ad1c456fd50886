# A cluster that could not fail over was called protected

**Found by** an independent tester (a model).

**How it showed.** Every check passed with a voter's disk hung or full, with two voters that could not call each other, and with
one member of etcd gone for good.

**Cause.** The primary asked only for a fresh beacon from a trusted voter, and for its own last call to etcd to have worked.

**Fix.** It also wants each voter to keep up, to have room and to hear the other, and one of them to reach etcd. Every 2 s it asks
etcd for its members, and tries each over a new connection, which shows expired certificates too.

**Test.** `ThePrimarySaysWhatElseWouldStopAnElection`, and `test_an_etcd_that_cannot_spare_another_member_shows_as_unprotected`.

**Cost.** A few calls to etcd every 2 s. A hung disk showed only once there was log to write, until [a probe](hung-data-device-keeps-the-primary.md) came. That covers the log's own device too: `tests/cluster/test_hung_data_device.py`.
