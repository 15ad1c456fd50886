# Page servers never enrolled in a remade record

**Found by** an independent tester (a model).

**How it showed.** Servers that were started before `recover`, as the runbook says, never appeared in the placement, and
a node that restarted could read no page.

**Cause.** They enrolled in the empty etcd, the new record deleted that key, and each took the missing key for an etcd
that had gone back, for ever.

**Fix.** The placement is touched only while etcd holds this cluster's id, and revisions are no longer compared.

**Test.** `test_a_new_record_remembers_a_server_that_is_away` in `tests/cluster/test_lost_placement.py`, whose running
server starts before `recover`.
