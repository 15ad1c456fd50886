# An error that was set aside kept a function's settings

**Found by** an independent tester (a model).

**How it showed.** After a subquery had set aside an error of a function with `SET app.tenant`, the transaction read and
wrote as that tenant.

**Cause.** A failed call counted on a rollback to put the settings back.

**Fix.** `OwnSettings` puts them back when it is destroyed, also if the body does not compile.

**Test.** `tests/sql/cases/routines/settings_of_a_failed_call.case`.
