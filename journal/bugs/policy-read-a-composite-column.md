# A policy of 0.4.0 made its table unreadable

**Found by** a fixer's test (a model) for a lesser bug, which an independent tester (a model) had found.

**How it showed.** Take a policy with `SELECT *` from a function that has a composite column. At cluster version 4 it got 0A000, though 0.4.0 took it.
And if 0.4.0 had stored one, every query of its table got 42703 after the upgrade.

**Cause.** 0.4.0 split such a column, so its stored text names the fields. The binder allowed for that in views only, and only views could be stored in that form.

**Fix.** All stored text may name those fields, and views and policies are defined by one function.

**Test.** `test_a_policy_that_the_previous_release_took_is_taken`, in `tests/e2e/test_definitions_across_releases.py`.

**Left.** At version 4, a definition that names the column itself, gives it an alias, takes its whole row or has it in `ROWS FROM` still gets 0A000. A node of 0.4.0 would misread it.
