# The stop for lost commits lifted itself

**Found by** an independent tester (a model).

**How it showed.** A publisher's disk was put back. Once its log had grown, the subscription followed again and skipped new
commits.

**Cause.** Only positions were compared, and the finding was not stored.

**Fix.** It is stored. That is not enough if the log grows before the first try, but such a publisher's slot is behind the
subscriber. So whenever it is, the stream starts one transaction early, and must give the last applied transaction again, at the
same position and time. A late confirmation from the last connection looks the same, and did arise under repeated restarts, so the
slot is looked at once more first. A first copy needed [more](lost-first-copy-goes-unnoticed.md).

**Test.** `test_a_publisher_whose_disk_was_put_back_stays_refused` in `tests/e2e/test_following.py`.

**Cost.** One transaction may be sent twice.
