# A cursor called its functions for rows that were never fetched

**Found by** an independent tester (a model).

**How it showed.** `OPEN c FOR SELECT pay(id) FROM bill` and three fetches paid 1,000 bills.

**Cause.** `OPEN` and `DECLARE SCROLL` ran their queries to the end.

**Fix.** A query that locks rows or has a volatile call is handed to the cursor, with its view, and runs as far as is
fetched. It runs as the role that opened it, so that a definer's FETCH lends nobody its rights. It cannot move or close
its own cursor.

**Test.** `tests/sql/cases/routines/rows_as_fetched.case`.

**What the fix broke.** Such a cursor asks for its privileges at each FETCH, and at first asked for the caller's. So one
that a SECURITY DEFINER function had returned got 42501. It now keeps the owner: see `cursors_between_roles.case`.

**Three kinds that the first fix missed.** A stable function's cursor gets a copy of its caller's view. A trigger's cursor
shares the rows of its transition tables, and reads those even when another trigger fetches. A change keeps copies of its
variables and search path, and starts at its first FETCH. At first it read its literals in the zone of the fetch.
See `cursors_run_as_fetched.case`.
