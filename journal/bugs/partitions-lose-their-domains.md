# Partitions lost their domains

**Found by** an independent tester (a model).

**How it showed.** A partitioned table stored -500 and NULL in a positive, NOT NULL domain. So did a copy made by LIKE.

**Cause.** `copy_column` named the base type, and ATTACH compared types with an `==` that ignored domains.

**Fix.** Types with different domains are unequal, and the few places that ask about storage say `base()`. A primary gives each old partition its
table's domains, at its start or just after its promotion. That is not among the upgrades that replicas wait for: a new replica of an old primary
would never have let anyone log in. A domain that only the partition had stays as a check constraint.

**Test.** `tests/sql/cases/values/domains_in_tables.case` and `tests/cluster/test_lost_domains.py`.
