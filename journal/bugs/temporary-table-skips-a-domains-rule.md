# A temporary table skipped a domain's newer rule

**Found by** an independent tester (a model), after [the fix for permanent tables](older-transaction-skips-a-domains-rule.md).

**How it showed.** A REPEATABLE READ transaction stored a value in a temporary table, and committed it, though a rule that was newer than its snapshot forbade it.

**Cause.** The test that a write runs the newest functions and domains passed over temporary tables, as no other session's concern. But the value can be read
back as the domain's.

**Fix.** The exception is gone. Of 19 ways to store a value that were then tried, four still passed: all were `ALTER TABLE` on a temporary table, which goes by the
snapshot's catalog and does not write through `lock_for_write`. `ColumnChanges::finish`, which every change of columns ends in, now applies the same test.

That went too far: a report on a replica got 40001 for its temporary copy. So the exception stands there (`tests/cluster/test_reports_and_domains.py`).

**Rejected.** Checking each cast against the newest rules would [change what an old snapshot reads](newer-domain-rule-changes-an-old-snapshot.md).

**Test.** `tests/sql/cases/values/newer_domain_rules.case`.
