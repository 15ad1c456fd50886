# A restore ran a role's definer function as the superuser

**Found by** an independent tester (a model).

**How it showed.** A check called the role's `SECURITY DEFINER` function, which made the role a superuser.

**Cause.** One function that returned a table's rows put off the owners of everything in its schema.

**Fix.** Every owner is given in the transaction that creates the object.

**Test.** `tests/e2e/test_unfinished_restores.py`.
