# FETCH inside a loop over its cursor got 34000

**Found by** an independent tester (a model).

**How it showed.** A body could not skip or pair the rows of `FOR r IN c`.

**Cause.** The loop runs the cursor's query itself, and opens no portal.

**Fix.** The body's own `FETCH` and `MOVE` take the loop's next rows. A real portal was rejected, since it would keep every row, and
need second rules for commits and slots.

**Left.** Other moves than forward get 0A000, and another function does not find the cursor by its name.

**Test.** `tests/sql/cases/routines/fetch_in_a_loop.case`.
