# With many memberships, each schema change stopped every session

**Found by** an independent tester (a model).

**How it showed.** With 1,500 users in a group of 1,500 roles, CREATE TABLE held all readers for seconds.

**Cause.** Each load of the catalog worked out every role's memberships, in quadratic time for each, under the lock that
statements wait for.

**Fix.** A role's memberships are worked out at their first use, in linear time.

**Test.** `tests/catalog/rights_test.cpp`.

**Cost.** One more load for a check of privileges.
