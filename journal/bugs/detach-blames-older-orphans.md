# DETACH blamed older orphans

**Found by** an independent tester (a model).

**How it showed.** Detaching an empty partition got 23503 beside a NOT VALID or deferred key.

**Cause.** It validated each foreign key to the table again.

**Fix.** It looks only for children whose parents are in the partitions that leave.

**Test.** `tests/sql/cases/partitions/changes_reach_partitions.case`.
