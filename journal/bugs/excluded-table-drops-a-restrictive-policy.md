# An excluded table took another's restrictive policy along

**Found by** an independent tester (a model).

**How it showed.** After a dump with `-T` and a restore, a role read rows that had been hidden.

**Cause.** All that needed a function of the excluded table's rows was left out, guards too.

**Fix.** A choice that would lose a restrictive policy or a trigger is refused.

**Test.** `tests/e2e/test_restored_types.py`.
