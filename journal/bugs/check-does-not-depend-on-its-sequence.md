# A check's sequence could be dropped

**Found by** an independent tester (a model).

**How it showed.** Every insert failed afterwards. So it went for a trigger's `WHEN` and a parameter's default.

**Cause.** Only views, policies and columns' defaults kept the relations that they name.

**Fix.** The catalog reads the others from their text, which needs no new stored form.

**Test.** `tests/sql/cases/schema/what_texts_depend_on.case`.
