# A statement trigger could not empty a partition

**Found by** an independent tester (a model).

**How it showed.** `TRUNCATE` of a partition in an AFTER trigger of its table got 55006. No release had this.

**Cause.** Every partition counted as being written until the statement ended.

**Fix.** They are free once only AFTER STATEMENT triggers are left. A row's trigger still gets 55006.

**Test.** `tests/e2e/test_changes_beside_bodies.py`.
