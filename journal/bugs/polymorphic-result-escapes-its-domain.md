# A polymorphic result escaped its domain

**Found by** an independent tester (a model).

**How it showed.** `twice(5::small)` gave 10 in a domain below 6.

**Cause.** Polymorphic parameters, and the cache of compiled bodies, went by base types.

**Fix.** They keep a domain that all typed arguments share.

**Test.** `tests/sql/cases/values/domains_in_functions.case`.
