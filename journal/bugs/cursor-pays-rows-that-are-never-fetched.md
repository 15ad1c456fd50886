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

**Left.** Three kinds still run at `OPEN`. A stable function's query has only its caller's view, and a transition table
ends with its trigger. A change would need a new plan at its first FETCH, when its variables may be gone.
