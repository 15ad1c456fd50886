# `SET plpgsql.extra_errors = 'NONE'` got 0A000

**Found by** an independent tester (a model).

**How it showed.** The statement asks for nothing, and 0.4.0 took it.

**Cause.** The refusal of that setting's checks compared the value by case.

**Fix.** It ignores case, in the name too.

**Test.** `tests/sql/cases/schema/lacking_or_refused.case`.
