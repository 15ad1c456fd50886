# A dump listed two policies as one

**Found by** an independent tester (a model).

**How it showed.** Leaving out a harmless policy also dropped a restrictive one.

**Cause.** A refused statement was named by its first qualified name, which for a policy is its table.

**Fix.** Policies, rules and event triggers are listed by their own names, and routines with their parameters.

**Test.** `tests/differential/test_moving_awkward_schemas.py`.
