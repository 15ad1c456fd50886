# `baton recover` gave up commits that a running node had

**Found by** an independent tester (a model).

**How it showed.** With two voters' disks lost, `recover` opened from the third, and a replica that had every commit erased them. After
etcd's loss, the runbook's "highest epoch" could name voters that had been replaced in that epoch, with the same result. With page
servers, `recover` could only refuse, though they held the log.

**Cause.** It looked only at the voters that it was given.

**Fix.** It asks every running node for its record and its log's history. It refuses a list of voters that is not the newest that any
remembers, and says which that is. The best voter takes any later saved log from a replica or page server. If that log is gone, the worst
voter takes a copy of a replica's folder. Making the replica a voter was set aside: a page server cannot be one, and a trusted replica
would have made a majority that looked like proof.

**Test.** `test_going_back.py`, and `test_recover_takes_the_commits_that_only_page_servers_have_left`, which replaces the test of the refusal.

**Cost.** `recover` takes as long as that transfer. A page server can give only the log that it still keeps; beyond that `recover` refuses as before.
