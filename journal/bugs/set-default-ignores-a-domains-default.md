# ON DELETE SET DEFAULT ignored a domain's default

**Found by** an independent tester (a model).

**How it showed.** The child got NULL.

**Cause.** The action read the column's own default.

**Fix.** It asks `default_of`, and checks each value that it makes.

**Test.** `tests/sql/cases/values/domains_in_tables.case`.
