# After `baton reopen`, a second cut left a leased region writing

**Found by** a tester, with real clusters.

**How it showed.** The link failed, the operator reopened, and the link came back. It failed again within 15 s, and the standby was forced. Both regions then wrote, for as long as the cut lasted.

**Cause.** The operator's word excused a voter from the lease for 15 s, whatever happened meanwhile. So the primary took the lease out of its record again.

**Fix.** The excuse ends once any voter has a lease from after it. A voter that cannot reach the standby itself learns that from the beacons, since it may be the next primary.

**Test.** `AnOperatorsExcuseEndsOnceTheLeaseIsBack` and the next in `tests/cluster/regions_test.cpp`, and `BROKEN_KEEPS_EXCUSE` in `models/regions.pml`.
