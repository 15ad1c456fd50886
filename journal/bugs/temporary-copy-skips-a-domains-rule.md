# A copy between temporary tables skipped a domain's newer rule

**Found by** an independent tester (a model).

**How it showed.** `ALTER DOMAIN` cannot see another session's temporary table. `INSERT ... SELECT` and `CREATE TABLE AS` then copied its forbidden value
into a second temporary table, though the manual says that a value is checked again when it is stored.

**Cause.** To [let an outer join's NULL through](create-as-checks-an-outer-joins-domain.md), nothing was checked that had the column's type and went into a temporary table.

**Fix.** Only NULLs pass, at any depth. An outer join's NULL and one that is older than `SET NOT NULL` are the same stored value, so no check can tell them apart.

**Test.** `tests/sql/cases/values/domains_in_tables.case`.
