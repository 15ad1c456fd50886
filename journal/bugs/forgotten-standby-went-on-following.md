# A forgotten standby went on following, unwatched

**Found by** an independent tester (a model), with real clusters.

**How it showed.** The standby's etcd was down, and the operator forgot it. Its nodes still took log. After it was forced, both regions wrote for good.

**Cause.** `forget` asked only that etcd, and the pairing was checked only when a stream began.

**Fix.** The primary refuses while a node of the standby reports to it. A change of partner ends every call from abroad, so one that calls again is named in the record again.

**Test.** `test_a_standby_that_is_being_fed_is_not_forgotten` in `tests/cluster/test_partner_identity.py`.

**Wrong guesses.** The first fix refused while any connection from abroad was open. Those of a frozen standby last 30 s.
