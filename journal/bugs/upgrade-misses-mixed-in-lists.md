# The upgrade missed mixed IN lists

**Found by** an independent tester (a model).

**How it showed.** An index or generated column of 0.4.0 on `rate IN (usual, 0.1, 0.5)` disagreed with a scan.

**Cause.** [The fix of such lists](in-list-compares-by-other-types.md) changed an immutable result, and had no correction.

**Fix.** It has one. Lists of integers, enums and text are left out, since their answers have not changed.

**Test.** `tests/formats/test_upgrade.py`.
