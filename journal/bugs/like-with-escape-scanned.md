# LIKE with an ESCAPE clause read the whole table

**Found by** an independent tester (a model).

**How it showed.** It took 17 to 50 times as long among a million rows.

**Cause.** The clause is a call of `like_escape`, which the planner did not fold, so the pattern was no constant.

**Fix.** It is folded, and so is `similar_to_escape`.

**Test.** `tests/sql/cases/query/escaped_prefixes.case`.
