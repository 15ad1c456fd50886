# JDBC could not call a function

**Found by** an independent tester (a model).

**How it showed.** Every `{? = call f(?)}` got 42883.

**Cause.** The driver sends a parameter of type `void` for each output, and those counted as arguments.

**Fix.** They are left out of a call of a user's function.

**Test.** `tests/e2e/test_void_parameters.py`.
