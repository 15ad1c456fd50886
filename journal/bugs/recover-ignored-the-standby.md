# `baton recover` gave up commits that the standby had

**Found by** an independent tester (a model), with real clusters.

**How it showed.** Two voters lost their disks. `recover` opened with 1 of 101 rows, and the standby then dropped the rest too.

**Cause.** It heard only its own region's members.

**Fix.** It hears the standby's too, and a voter takes their log as it would a replica's. A record that is made again has their saved position in its note. If the standby's etcd does not answer, it says so.

**Test.** `test_recover_takes_the_commits_that_only_the_standby_has` in `tests/cluster/test_forced_regions.py`.
