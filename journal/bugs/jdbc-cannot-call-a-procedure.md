# JDBC could not call a procedure with an output

**Found by** an independent tester (a model).

**How it showed.** Such a call got 42883, as did a built-in's and one with named arguments. `json_build_array` gave an
extra NULL.

**Cause.** [An earlier fix](jdbc-cannot-call-a-function.md) dropped parameters of type `void` only for users' functions
with no named argument.

**Fix.** They are dropped where any call's arguments are bound. For a procedure they are untyped NULLs.

**Test.** `tests/e2e/test_void_parameters.py`.
