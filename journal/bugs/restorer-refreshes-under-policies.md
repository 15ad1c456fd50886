# A restore filled a materialized view through a policy that had not bound it

**Found by** an independent tester (a model).

**How it showed.** With a restorer who is no superuser, the first superuser's total over a table with forced row security came back as zero. An index got other keys.

**Cause.** Such objects go to the restorer, whom the policy binds.

**Fix.** They are computed with `row_security` off, so the view is left without rows and the index not valid, each with a warning. Adding `FORCE` later would have
given the right rows once, and then wrong ones at the next refresh, with nobody told.

**Test.** `test_no_policy_thins_out_what_a_superuser_computed`, in `tests/e2e/test_restores_by_other_roles.py`.
