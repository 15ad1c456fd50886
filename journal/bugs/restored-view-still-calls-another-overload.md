# A restored view still called another overload

**Found by** an independent tester (a model).

**How it showed.** A view that called `f(cents)` called a later `f(int)` after a restore.

**Cause.** No cast to a domain was printed.

**Fix.** It is. The first attempt lost the type's schema in an index, whose text is printed twice. Polymorphic and `VARIADIC` overloads are still open, in `tests/known_issues/test_restores.py`.

**Test.** `tests/e2e/test_restored_types.py`.
