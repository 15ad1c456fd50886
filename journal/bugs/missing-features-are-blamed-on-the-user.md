# Missing features were blamed on the user

**Found by** an independent tester (a model).

**How it showed.** Nine common statements got errors such as 42883.

**Cause.** Each lookup knew only what Baton has.

**Fix.** Six of them get 0A000. Three are still open.

**Test.** `tests/sql/cases/schema/lacking_not_wrong.case`.
