# A generated column called other code on the subscriber

**Found by** reading the fix for [another formula](another-formula-from-the-start.md).

**How it showed.** The state was `following`, and the column had other values. Its function had another body from the start, or one that it called was replaced on PostgreSQL.

**Cause.** Only expressions were compared between the sides, and only functions that the expression named were watched.

**Fix.** `catalog/call_digest` covers all that an expression may call. It is compared when a table joins, when a column is added, and between two looks at PostgreSQL.

**Test.** `tests/e2e/test_changed_sources.py`.

**Cost.** The publisher's functions are read for a copy or a look that involves a generated column. Two ways to write one function give a doubt, which a comparison lifts.
