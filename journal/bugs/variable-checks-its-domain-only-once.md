# A variable checked its domain only once

**Found by** an independent tester (a model).

**How it showed.** `rest := rest - amount` was checked the first time that a session ran it. The second call committed an overdraft.

**Cause.** The fast path for assignments compared types with an `==` that ignored domains.

**Fix.** Equality includes the domain, and the check is a part of the bound expression, so the fast path runs it too.

**Test.** `tests/sql/cases/values/domains_in_functions.case`.
