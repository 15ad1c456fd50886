# A key in two spellings counted as two

**Found by** an independent tester (a model). The fixer (a model) found that it takes no subquery.

**How it showed.** `SELECT b + 1, t.b + 1 ... GROUP BY ROLLUP (b + 1, t.b + 1)` gave a false NULL. A subquery that was spelled in another way
than its key got 42803, and 42P10 under `DISTINCT` with `ORDER BY`.

**Cause.** Keys found their targets by text. Subqueries were compared by text too, and [putting columns for names](grouped-subquery-spelled-twice.md) covered only one way to differ.

**Fix.** `equality.cpp` compares bound subqueries, operator by operator, and a key stands for the first target that equals it.
The trees alone are not enough. PostgreSQL keeps subqueries with other aliases apart, so a hash of those names counts too. And two aggregates must not come to share a
volatile subquery, so that is equal only as a key.

**Test.** `tests/sql/cases/binding/keys_in_two_spellings.case`, whose expectations PostgreSQL 15 wrote, but for two. It runs a repeated subquery again, and so gives one row's value in a grand total. Baton gives NULL, as it did for one spelling.

**Cost.** With grouping sets, the targets before a key are bound twice. Not measured. A view that an earlier release stored as `ROLLUP (1, 2)` keeps two keys until it is defined again.
