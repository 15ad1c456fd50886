# A key in an error showed its function's OID

**Found by** an independent tester (a model).

**How it showed.** The detail of a 23505 had `"routine#16386"`.

**Cause.** It printed the index's expression as that is stored.

**Fix.** It puts the functions' names back.

**Test.** `test_a_key_has_its_functions_name` in `tests/e2e/test_exclusion_errors.py`.
