# A schema change broke a policy

**Found by** an independent tester (a model).

**How it showed.** A dropped primary key, or a new column in a `USING` join, made the policy's table unreadable.

**Cause.** Policies lacked two guards that views have.

**Fix.** Their conditions pass through the same code as views.

**Test.** `tests/sql/cases/schema/what_texts_depend_on.case`.
