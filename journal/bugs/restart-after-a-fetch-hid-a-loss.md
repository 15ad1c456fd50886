# A restart after `baton recover`'s fetch hid a loss

**Found by** an independent tester (a model), by reading.

**How it showed.** Two old disks reached etcd's note, and only a replica showed that commits were missing. A voter took
its log, and restarted before the election. That then needed nobody's word, and 1,000 invoice numbers were given again.

**Cause.** Only the process knew that its log had been added to.

**Fix.** A `rescued` file says so, before the log changes. It goes once the node has caught up with a primary, or the
start of its own epoch is saved.

**Test.** `test_a_crash_just_after_a_fetch_hides_no_loss` in `tests/cluster/test_recover_hears_all.py`.
