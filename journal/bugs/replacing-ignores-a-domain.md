# CREATE OR REPLACE ignored a domain

**Found by** an independent tester (a model).

**How it showed.** A view's column and a function's result went from a positive domain to an integer, and views over them showed -5 in the domain.

**Cause.** `Type::operator==` ignored domains.

**Fix.** It includes them.

**Test.** `tests/sql/cases/values/domains_in_tables.case` and `tests/sql/cases/values/domains_in_functions.case`.
