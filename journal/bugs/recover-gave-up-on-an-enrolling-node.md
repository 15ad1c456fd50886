# `baton recover` gave up on a node that was still enrolling

**Found by** `test_a_new_record_remembers_a_replica_that_is_down`, on a very busy machine.

**How it showed.** A replica with the only copy of some commits was started while `recover` waited for it. The command failed, saying that no voter could take its commits. Nothing was lost, and a second try would have worked.

**Cause.** A node answers an operator as soon as its address is in etcd. It admits other nodes only once it has read etcd's answer, since it must know the record's generation.
Both voters called within that gap of 300 ms, and it hung up on them. Had only the first done so, the second would have taken a whole copy for nothing.

**Fix.** A voter calls again for up to 5 s if the call fails before anything has changed. The first fix left out a refused connection, and the new test then failed 3 times in 52: the voter still had the donor's old port. Having the node say that it is still opening would not do, since `recover` also hears nodes while etcd has no record at all.

**Test.** `test_a_node_that_is_still_enrolling_gives_its_log`.

**Cost.** `recover` takes up to 10 s longer to give up on a node that the voters cannot reach.
