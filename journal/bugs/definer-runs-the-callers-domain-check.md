# A definer ran the caller's domain check

**Found by** an independent tester (a model).

**How it showed.** A role became a superuser through a SECURITY DEFINER trigger that ended with `RETURN coalesce(NEW, OLD)`.

**Cause.** Arguments and results were checked inside the function, even if they had their types.

**Fix.** The caller checks arguments and a trigger's row. A body checks no value that has the type, and a `record` variable remembers the type of its
row.

**Test.** `tests/sql/cases/values/domains_in_functions.case`.
