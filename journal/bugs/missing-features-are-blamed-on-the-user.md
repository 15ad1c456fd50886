# Missing features were blamed on the user

**Found by** an independent tester (a model).

**How it showed.** Nine common statements got errors such as 42883.

**Cause.** Each lookup knew only what Baton has.

**Fix.** They get 0A000. So does each column that a system table lacks, and the other functions and operators of an extension that
has been created.

**Test.** `tests/sql/cases/schema/lacking_not_wrong.case` and `lacking_or_refused.case`.
