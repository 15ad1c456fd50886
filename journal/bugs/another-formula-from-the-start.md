# A subscriber computed a generated column by another formula

**Found by** the subscription generator.

**How it showed.** The state was `following`, and the column had other values. If it was plain on the subscriber, it had NULLs.

**Cause.** The values are not sent, and only a later change of the formula was noticed.

**Fix.** When a table joins, with or without a copy, [the formulas are compared](../source-fingerprints.md#generated-columns-at-the-start). One that differs is a doubt.

**Test.** `tests/e2e/test_changed_sources.py`, which also has twenty formulas that must pass.

**Cost.** One query for each first copy.
