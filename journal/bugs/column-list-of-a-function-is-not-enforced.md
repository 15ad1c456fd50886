# A function's column list was not enforced

**Found by** an independent tester (a model).

**How it showed.** `f() AS x(v varchar(2))` put six characters into a `varchar(2)` column.

**Cause.** The function was told only base types, while the binder believed the full ones.

**Fix.** The call's columns have the base types, and FROM casts them.

**Test.** `tests/sql/cases/values/domains_in_functions.case`.
