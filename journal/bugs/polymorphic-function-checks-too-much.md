# A polymorphic function checked domains too often

**Found by** an independent tester (a model).

**How it showed.** An aggregate over `array_append` refused an outer join's NULL. `nvl(a, '')` refused a literal that it
never used.

**Cause.** `array_append` dropped its arguments' domain, so the result was checked again. And PostgreSQL merges such a
function into its caller, where `coalesce` skips the literal's check.

**Fix.** An array that is made only of one domain's values keeps that domain. A function that PostgreSQL would merge
checks a literal wherever its body uses it. Not checking it at all was rejected, since the function could then return it
as a value of the domain.

**Test.** `tests/sql/cases/values/rules_of_records.case`.
