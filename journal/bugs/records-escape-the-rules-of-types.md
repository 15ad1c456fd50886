# Records escaped some of PostgreSQL's rules

**Found by** an independent tester (a model).

**How it showed.** One composite could be cast to an unrelated one. An `integer` field compared with a `bigint` one.
Unlike records were hashed with no error. `tableoid` stood beside an aggregate. Binary `COPY` named a field's base type.

**Cause.** Each check was missing. `tableoid` was a constant.

**Fix.** Statements get PostgreSQL's errors, and a hash table compares each anonymous record with one of its first keys.

Views and stored expressions still take the first, second and fourth form. Their answers are right, and a refusal would
break what 0.4.0 has stored or dumped.

The first try forgot materialized views, and new partitions of a table with a column named `xmin`. See
`tests/e2e/test_old_lenient_forms.py`.

**Test.** `tests/sql/cases/values/rules_of_records.case` and `tests/e2e/test_binary_composites.py`.
