# A built-in domain stopped a binary subscription

**Found by** an independent tester (a model).

**How it showed.** A PostgreSQL column of type `information_schema.cardinal_number` was copied, but its first change stopped the subscription with 42804.

**Cause.** A publisher with domains is read as text, but only users' domains were looked for.

**Fix.** A built-in domain, or an array of one, counts once a user's column has it. Counting them always would have turned `binary` off for every publisher.

**Test.** `test_a_built_in_domain_is_read_as_text` in `tests/e2e/test_subscribed_tables.py`.
