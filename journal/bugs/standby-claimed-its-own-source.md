# A standby made its own source a standby

**Found by** an independent tester (a model), with real clusters.

**How it showed.** After an upgrade, a standby that 0.6.0 had forgotten, or had not yet named, deposed the live cluster. So did any standby whose source's etcd was restored from before the pairing. No release had this.

**Cause.** Any record that had never had a partner was taken for that of a rebuilt region.

**Fix.** It must also have another cluster id than the partner's. Before cluster version 7 that is the id under which this process last saw its region named.

**Test.** `test_one_whose_etcd_is_from_before_it_had_a_standby_is_no_stranger` in `tests/cluster/test_rebuilt_region.py`.

**Wrong guesses.** The earlier fix set the id aside because it needed a new field.
