# DEFAULT NULL gave the domain's default

**Found by** an independent tester (a model).

**How it showed.** `extra credit DEFAULT NULL` stored the domain's 500.

**Cause.** A NULL literal was taken for no default.

**Fix.** It is kept for a column of a domain. A change to a domain's default first writes the old one into the domains over it. Copying it at CREATE
DOMAIN would have missed those that exist.

**Test.** `tests/sql/cases/values/domains_in_tables.case`.
