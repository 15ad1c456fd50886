# With `binary`, a domain's bytes were read as another type

**Found by** an independent tester (a model).

**How it showed.** The domain was a `bigint` in PostgreSQL and a `float8` here, and 100 arrived as 4.94e-322.

**Cause.** Our fix for domains in binary form took any two types that are not built in to be the same.

**Fix.** That is undone, and a PostgreSQL database with domains is read as text.

**Rejected.** Comparing the name in the stream's type message. It gives a domain's base, but not an array's element.

**Test.** `test_a_domains_bytes_are_not_read_as_another_type` in `tests/e2e/test_subscribed_tables.py`.
