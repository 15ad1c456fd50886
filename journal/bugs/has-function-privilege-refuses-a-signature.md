# has_function_privilege refused a signature

**Found by** an independent tester (a model).

**How it showed.** `has_function_privilege('f(int)', 'EXECUTE')` got 42883.

**Cause.** The whole text was quoted as one name.

**Fix.** Only the names of roles and schemas are quoted.

**Test.** `tests/sql/cases/roles/execute.case`.
