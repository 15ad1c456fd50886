# A range in JSON ignored DateStyle

**Found by** an independent tester (a model).

**How it showed.** `to_json` gave its bounds in ISO form.

**Cause.** JSON's rule for dates was applied to every type.

**Fix.** It applies only to dates and times.

**Test.** `tests/sql/cases/types/odd_cases_and_styles.case`.
