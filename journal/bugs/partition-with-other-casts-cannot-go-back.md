# A partition that was written with other casts could not go back to 0.5.0

**Found by** an independent tester (a model), in unreleased code.

**How it showed.** At cluster version 5, a table with `lower(s::text)` in a check was attached to one with `lower(s)`. Back on 0.5.0, the table could not get another index.

**Cause.** `ATTACH PARTITION` now [compares what is shown](../shown-expressions.md), and kept both texts. 0.5.0 relies on their being equal, also when it restores a dump.

**Fix.** A partition takes its table's text for each check, generated column and index that it inherits.

**Test.** `tests/cluster/test_previous_release.py`.
