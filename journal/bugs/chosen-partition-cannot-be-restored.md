# A chosen partition could not be restored

**Found by** an independent tester (a model).

**How it showed.** With `-t`, the restore was refused for want of the function of a trigger or of a domain's check.

**Cause.** A partition had begun to keep its table's triggers, and no pattern can name a function.

**Fix.** Triggers and types bring their functions, with owners and grants, unless the target has the name. A sequence in a domain's default is still open, in `tests/known_issues/test_restores.py`.

**Test.** `tests/e2e/test_restored_types.py`.
