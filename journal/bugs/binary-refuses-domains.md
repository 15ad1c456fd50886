# A binary subscription refused domains

**Found by** an independent tester (a model).

**How it showed.** It stopped with 42804 though both sides had the same definitions.

**Cause.** It compared the publisher's OID for the domain with the base type's.

**Fix.** A user's type there is taken for a domain here, as it is for an enum.

**Test.** `tests/e2e/test_domains.py`.
