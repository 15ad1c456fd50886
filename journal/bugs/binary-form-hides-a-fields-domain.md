# The binary form hid a field's domain

**Found by** an independent tester (a model).

**How it showed.** asyncpg could not read a composite with a field of a domain, and PostgreSQL's binary COPY of one got 42804.

**Cause.** A record knows only its fields' base types.

**Fix.** A query's rows are written by their declared types, and input takes a user's OID where a domain is expected. COPY TO still names base types.

**Test.** `tests/e2e/test_domains.py`.
