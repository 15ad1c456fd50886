# A parameter of a domain was taken for a record

**Found by** an independent tester (a model).

**How it showed.** A Parse message with a domain's OID led to 42804 or 22P02.

**Cause.** Such an OID has a row type's form, and only names were resolved to a base type.

**Fix.** `resolve_domain` serves both, and Bind checks the value.

**Test.** `tests/e2e/test_domains.py`.
