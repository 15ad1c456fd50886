# An EXISTS with a cast was quadratic

**Found by** an independent tester (a model).

**How it showed.** Under an `OR`, it read its table for each outer row.

**Cause.** [An earlier fix](hashed-exists-fails-on-other-rows.md) stopped hashing where a condition can fail.

**Fix.** It is grouped, as subqueries of aggregates are. That goes back to single runs if a row fails or memory is short.
At first one with a subquery, or with arithmetic on the outer value, was hashed again, and so could fail for other rows. Those are now
grouped too. The grouped run has subqueries of its own, since an error would leave shared ones half run.

A try with 200,000 rows then showed that grouping was quadratic again once its keys outgrew memory. They now go to a file.

**Test.** `tests/e2e/test_exists_for_all_rows.py` and `tests/sql/cases/query/exists_skips_other_rows.case`.
