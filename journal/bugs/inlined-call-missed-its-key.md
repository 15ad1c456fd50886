# An inlined call no longer matched its key in GROUP BY

**Found by** an independent tester (a model), before any release had it.

**How it showed.** With `f` a function in SQL and `GROUP BY f(g)`, `percentile_disc(f(g) / 4.0) WITHIN GROUP (...)` and `GROUPING(f(g))` got 42803.

**Cause.** A call was replaced by its body wherever an aggregate reads rows. But these two are matched with the keys, whose calls stay.

**Fix.** The clause alone says whether calls are inlined. An ordered-set aggregate and `GROUPING` turn that off.

**Test.** `tests/sql/cases/routines/inlined.case`.
