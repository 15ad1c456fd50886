# CREATE TABLE AS checked an outer join's domain

**Found by** an independent tester (a model).

**How it showed.** It got 23502 for a NOT NULL domain on the join's missing side.

**Cause.** Every stored value was checked.

**Fix.** A permanent table's column is not checked again, nor is anything that has the type and goes into a temporary table. Trusting the type
everywhere would let in values that a temporary table or variable had kept from ALTER DOMAIN.

**Test.** `tests/sql/cases/values/domains_in_tables.case`.
