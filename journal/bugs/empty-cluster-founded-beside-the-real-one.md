# Reinstalled machines founded an empty cluster beside the real one

**Found by** an independent tester (a model).

**How it showed.** The three first machines were reinstalled, with etcd, after the voters' roles had moved on. They founded a new
cluster, and the real voters ended with "belongs to another cluster".

**Cause.** Only an objection that was there first stopped a founding, and new nodes ask etcd ten times as often as working ones.

**Fix.** Founders wait 3 s, and the founding fails if an objection has come. A running node that finds another cluster in etcd goes on, and
shows as unprotected. `baton up` founds at once when it has just made etcd itself.

**Test.** `test_founders_leave_time_for_an_objection_and_end_no_running_node`.

**Cost.** A cluster's first start takes 3 s longer.
