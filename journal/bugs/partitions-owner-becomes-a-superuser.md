# A partition's owner could become a superuser

**Found by** an independent tester (a model), in a fix that had not been released.

**How it showed.** A superuser's table had a default that called a role's function. The role owned a partition, and gave
it a check with the same text. That was validated as the superuser.

**Cause.** Upkeep took an expression for inherited if any text of a table above was equal to it, and then acted as that
table's owner, whatever its rights.

**Fix.** Only what a table makes its partitions compute counts: checks and generated columns, or indexes and keys. That
alone would not do, since a partition's owner can copy a check too. So the table's owner does not act if it has all the
rights of the partition's, or if the caller owns only the partition.

**Test.** `tests/sql/cases/roles/upkeep_lends_no_rights.case`.
