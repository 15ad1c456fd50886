# `SET (a, b) = ROW(t.*)` was a syntax error

**Found by** an independent tester (a model).

**How it showed.** It got 42601. With one text column, `SET (b) = ROW(t.*)` took the star for a whole row.

**Cause.** The parser paired columns with fields before stars were expanded.

**Fix.** A row with a star goes to the binder whole, in UPDATE, MERGE and ON CONFLICT.

**Test.** `tests/sql/cases/write/set_from_star.case`.

**Cost.** None.
