# `(SELECT ... LIMIT n) OFFSET m` was a syntax error

**Found by** an independent tester (a model).

**How it showed.** It got 42601, and works in PostgreSQL.

**Cause.** libpg_query numbers the kinds of limit differently, and its grammar takes any inner limit for WITH TIES.

**Fix.** After that error the parentheses round a whole query are blanked, and the text is parsed again. With ORDER BY
or a locking clause between the two, it gets 0A000.

**Test.** `tests/sql/cases/query/split_limits.case`.

**Cost.** Such a text is parsed twice.
