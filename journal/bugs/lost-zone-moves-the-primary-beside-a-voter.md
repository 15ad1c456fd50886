# A zone's loss moved the primary beside a voter

**Found by** an independent tester (a model).

**How it showed.** With voters in east, west and west, the primary called its link slow and handed over into west, which
then confirmed commits alone.

**Cause.** It compared its round trip with the one between the other two, which had just become short, and never with
its own past.

**Fix.** A disk or link is slow only if it also takes twice its own best. A slow primary stays if both voters share
another zone, and any handover prefers an heir with a zone to itself. A full or damaged primary still hands over, and so
does one that an operator tells to.

**Test.** `ASlowPrimaryDoesNotHandOverToTwoVotersInOneZone` in `tests/cluster/zones_test.cpp`.
