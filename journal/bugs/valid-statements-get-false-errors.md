# Valid statements got false errors

**Found by** an independent tester (a model).

**How it showed.** Nineteen forms that PostgreSQL takes were called mistakes.

**Cause.** Each lookup knew only what Baton has.

**Fix.** Each now works or gets 0A000. `text || integer` is bound with its cast spelled out, which makes it immutable.

**Test.** `tests/sql/cases/schema/lacking_not_wrong.case` and `lacking_or_refused.case`.
