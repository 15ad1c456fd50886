# An EXISTS with a cast was quadratic

**Found by** an independent tester (a model).

**How it showed.** Under an `OR`, it read its table for each outer row.

**Cause.** [An earlier fix](hashed-exists-fails-on-other-rows.md) stopped hashing where a condition can fail.

**Fix.** It is grouped, as subqueries of aggregates are. That goes back to single runs if a row fails or memory is short.
One that cannot be grouped is hashed again, and so can fail for other rows.

**Test.** `tests/e2e/test_exists_for_all_rows.py`.
