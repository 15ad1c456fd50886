# Valid statements got false errors

**Found by** an independent tester (a model).

**How it showed.** Nineteen forms that PostgreSQL takes were called mistakes.

**Cause.** Each lookup knew only what Baton has.

**Fix.** Ten of them now work or get 0A000. Nine are still open.

**Test.** `tests/sql/cases/schema/lacking_not_wrong.case`.
