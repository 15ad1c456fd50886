# A dump could not be restored once a grantor had lost its schema

**Found by** an independent tester (a model).

**How it showed.** The restore was refused with "permission denied for schema", and with `-t` for any grant
that had been passed on.

**Cause.** Such a grant is replayed as its grantor, who needs to use the schema.

**Fix.** The restore lends the grantor that use for one statement, inside its transaction. The random test
found two siblings: a grantor that has since become a superuser, or inherits the grant option, was recorded as
another. It loses those powers for the statement.

**Test.** `test_a_random_database_comes_back` and `test_what_once_spoiled_dumps_comes_back`, in
tests/e2e/test_dump_fidelity.py.

**Cost.** None.
