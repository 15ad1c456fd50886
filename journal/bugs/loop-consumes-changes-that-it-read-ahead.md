# A loop consumed the changes that it had read ahead

**Found by** an independent tester (a model).

**How it showed.** A `FOR` loop over `pg_logical_slot_get_binary_changes` left after one commit, and the slot had lost
the next nine.

**Cause.** A loop reads ten rows at first, and a `COMMIT` inside it stores all that are left. The slot counted those as
returned.

**Fix.** Such a query runs a row at a time. Each stored row keeps the slot's progress at that row, and a loop that
leaves early gives back the rest.

Giving back everything would be simpler, but a consumer that always leaves early would then get the same commits for
ever.

The same code missed a query with a `LIMIT`, whose reader ends only with the statement. It now looks once more then.

**Test.** `tests/e2e/test_loops_over_changes.py`.

**Left.** A sort or a join may read every change before it gives a row. All are then consumed, as in PostgreSQL.
