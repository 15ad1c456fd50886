# The changelog's query for damage could make any role a superuser

**Found by** an independent tester (a model).

**How it showed.** The query casts every value of a domain to that domain again. An operator who ran it called a role's checking function as the superuser.

**Cause.** A cast runs its checks as the caller, as in PostgreSQL, and nothing tested the query.

**Fix.** It runs in a read-only transaction that is rolled back. The function can still read what the operator can, but can store none of it.

**Test.** `tests/formats/test_damage_query.py` runs the query as it is printed. It showed at once that another fix had renumbered domains, so that the query found nothing.
