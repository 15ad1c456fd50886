# PostgreSQL refused the restore of an event trigger or a domain

**Found by** an independent tester (a model), as a lead.

**How it showed.** A dumped event trigger fired on the restore's own steps. A check could not be added to a domain that an array
has.

**Cause.** Only Baton knows `baton.restoring`, and PostgreSQL cannot validate such a domain.

**Fix.** Event triggers come last of all. The check is added `NOT VALID`, with a warning.

**Test.** `test_postgres_takes_the_restore`, in tests/e2e/test_dumped_extras.py.
