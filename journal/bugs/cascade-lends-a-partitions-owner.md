# A cascade ran a table's code as its partition's owner

**Found by** an independent tester (a model).

**How it showed.** If neither owner was a member of the other, the table's triggers, checks and indexes got the rights of the partition's.

**Cause.** An action took one role for all of a row's change.

**Fix.** What a partition has inherited runs as the owner of the table that it came from, unless that role has all the rights of
the partition's owner. PostgreSQL runs all of it as the table's owner. That was rejected, since it lends those rights to the partition's own triggers.

**Test.** `tests/sql/cases/roles/rights_of_actions.case` and `tests/e2e/test_asked_rights.py`.
