# An overload on a domain replaced another function

**Found by** an independent tester (a model).

**How it showed.** `CREATE OR REPLACE FUNCTION fee(eur)` replaced `fee(usd)`.

**Cause.** A signature held base types.

**Fix.** It holds declared types. Resolution still goes by base types, and then tells such overloads apart by PostgreSQL's order: an exact match, the
base type, a preferred type.

**Test.** `tests/sql/cases/values/domains_in_functions.case`.
